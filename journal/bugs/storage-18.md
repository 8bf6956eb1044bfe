storage-2.md