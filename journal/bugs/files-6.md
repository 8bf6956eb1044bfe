files-5.md