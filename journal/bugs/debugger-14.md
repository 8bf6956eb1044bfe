debugger-11.md