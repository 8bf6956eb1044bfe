operator-3.md