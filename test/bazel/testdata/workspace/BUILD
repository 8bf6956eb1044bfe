load(":tree.bzl", "tree")

genrule(
    name = "header",
    outs = ["answer.h"],
    cmd = "echo '#define ANSWER 42' > $@",
)

cc_library(
    name = "answer",
    srcs = [
        "answer.cc",
        "answer.h",
    ],
)

cc_binary(
    name = "app",
    srcs = ["main.cc"],
    deps = [":answer"],
)

cc_test(
    name = "passing_test",
    srcs = ["main.cc"],
    args = ["42"],
    deps = [":answer"],
)

cc_test(
    name = "failing_test",
    srcs = ["main.cc"],
    args = ["43"],
    deps = [":answer"],
)

tree(name = "tree")
