operator-11.md