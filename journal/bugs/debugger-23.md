debugger-20.md