ninja-10.md