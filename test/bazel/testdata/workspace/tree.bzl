"""A rule whose output is a directory."""

def _create_tree(ctx):
    output = ctx.actions.declare_directory(ctx.label.name)
    ctx.actions.run_shell(outputs = [output], command = "cd {} && mkdir directory && echo text > directory/file".format(output.path), use_default_shell_env = True)
    return [DefaultInfo(files = depset([output]))]

tree = rule(_create_tree)
