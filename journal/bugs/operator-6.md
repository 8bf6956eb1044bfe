operator-5.md