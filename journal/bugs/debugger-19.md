core-20.md