partitions-9.md