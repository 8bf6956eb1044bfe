omitted-declarations.md