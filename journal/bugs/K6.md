K5.md