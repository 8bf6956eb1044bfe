def convert_to_upper_case(path):
    result = run_command(["sh", "-c", "tr a-z A-Z < input > output; chmod +x output"], inputs = {"input": get_source(path)}, outputs = ["output"])
    print("converted", path)
    return sync_artifact(result.outputs["output"])
