core-6.md