html-2.md