operator-17.md