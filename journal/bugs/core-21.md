partitions-2.md