partitions-13.md