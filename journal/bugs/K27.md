storage-22.md