core-3.md