def local_java_repository(**k): pass
