core-7.md