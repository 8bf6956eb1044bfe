large-member-array-hang.md