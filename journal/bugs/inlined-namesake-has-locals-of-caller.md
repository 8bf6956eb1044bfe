inlined-frame-has-locals-of-caller.md