debugger-16.md