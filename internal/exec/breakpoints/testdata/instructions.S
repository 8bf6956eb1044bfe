// Tests stop at every line. The exit code is 0 if each instruction has had its effect.
	.text
	.globl main
	.type main, @function
main:
	endbr64
	push %rbp
	mov $5, %ebp
	add value(%rip), %ebp
	addl $3, value(%rip)
	mov value(%rip), %r13d
	movsd value(%rip), %xmm9
	vpaddd value(%rip), %xmm9, %xmm5
	vpextrd $0, %xmm5, copy(%rip)
	add copy(%rip), %ebp
	lea copy(%rip), %rdi
	mov $4, %ecx
	mov $1, %al
	rep stosb
	call double_result
	call *function(%rip)
	add %r13d, %ebp
	add copy(%rip), %ebp
	pushf
	pop %rax
	and $0x100, %eax
	cmp $0x01010101 + 4 * 41 + 13, %ebp
	jne 1f
	je 2f
1:	inc %eax
2:	pop %rbp
	mov %eax, %edi
	jmp _exit@PLT
double_result:
	add %ebp, %ebp
	ret
	.size main, . - main
	.data
value:	.quad 10, 0
copy:	.quad 0
function:	.quad double_result
	.section .note.GNU-stack, "", @progbits
