ninja-7.md