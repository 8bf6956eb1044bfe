core-2.md