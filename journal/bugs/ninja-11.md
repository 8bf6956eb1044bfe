ninja-6.md