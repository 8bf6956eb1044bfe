storage-9.md