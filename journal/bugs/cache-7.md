K4.md