ninja-8.md