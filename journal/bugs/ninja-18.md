ninja-19.md