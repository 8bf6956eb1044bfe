storage-1.md