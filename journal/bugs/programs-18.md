programs-8.md