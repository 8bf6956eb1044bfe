// Each function begins with an instruction that package x86asm lacks or measures wrongly.
#include <stdio.h>
long operand = 0x1234;
asm(".text\n"
    ".type clear_upper, @function; clear_upper: vzeroupper; lea 7(%rdi), %rax; ret; .size clear_upper, . - clear_upper\n"
    ".type shift, @function; shift: shlx %rdi, operand(%rip), %rax; ret; .size shift, . - shift\n"
    ".type rotate, @function; rotate: rorx $4, operand(%rip), %rax; ret; .size rotate, . - rotate\n");
long clear_upper(long), shift(long), rotate(void);
int main(void) {
    if (!__builtin_cpu_supports("avx") || !__builtin_cpu_supports("bmi2")) return 77;
    printf("%ld %ld %ld\n", clear_upper(1), shift(3), rotate());
}
