"""Lays out a firmware image from 200 modules. A wrong number crosses two threads: docs/tutorial.md follows it back."""

MODULES = ["module_%d" % index for index in range(200)]
FLASH_SIZE = 16 << 20
UNITS = {"B": 1, "K": 1 << 20, "M": 1 << 20}

def parse_size(text):
    number, unit = int(text[:-1]), text[-1]
    return number * UNITS[unit]

def measure_module(name, linker):
    script = 'if [ "$1" = module_137 ]; then echo 48K; else echo 900B; fi'
    size = parse_size(run_command(["sh", "-c", script, "sh", name]).stdout.strip())
    send_message(linker, size)

def link_modules(writer):
    offset = 0
    for _ in MODULES:
        size = receive_message()
        end = offset + (size + 4095) // 4096 * 4096
        send_message(writer, (offset, end))
        offset = end

def main():
    linker = spawn_thread(link_modules, get_current_thread(), name = "linker")
    for name in MODULES:
        spawn_thread(measure_module, name, linker, name = name)
    for _ in MODULES:
        _, end = receive_message()
        if end > FLASH_SIZE:
            fail("the image does not fit into the flash memory")
    return end
