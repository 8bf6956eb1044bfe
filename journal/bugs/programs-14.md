programs-12.md