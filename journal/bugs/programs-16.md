storage-13.md