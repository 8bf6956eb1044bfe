storage-5.md