core-8.md