storage-3.md