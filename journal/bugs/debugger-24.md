debugger-6.md