files-1.md