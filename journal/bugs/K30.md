ninja-14.md