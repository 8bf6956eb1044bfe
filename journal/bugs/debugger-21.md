core-10.md