core-17.md