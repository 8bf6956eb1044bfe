storage-11.md