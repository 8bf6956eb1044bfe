threads-7.md