ninja-2.md