def cc_library(**k): native.cc_library(**k)
def cc_binary(**k): native.cc_binary(**k)
def cc_toolchain(**k): native.cc_toolchain(**k)
def cc_toolchain_suite(**k): native.cc_toolchain_suite(**k)
