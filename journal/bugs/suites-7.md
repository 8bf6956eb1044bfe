ninja-13.md