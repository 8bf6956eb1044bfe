programs-1.md