partitions-5.md