core-1.md