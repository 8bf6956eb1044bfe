core-5.md