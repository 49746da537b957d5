//go:build cgo

// Go reads the time by calling clock_gettime in the vDSO, a small library that the kernel names in the auxiliary
// vector: see vdso(7). Before the runtime looks there, this file names a copy instead, whose symbol for that function
// leads to slow_clock. All its other symbols lead to the real library.

#include <elf.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

extern char **environ;

long dilation_factor = 1;

static const long long second = 1000000000;
static long long wall_origin;
static int (*true_clock)(clockid_t, struct timespec *);

static int slow_clock(clockid_t clock, struct timespec *t) {
	int failed = true_clock(clock, t);
	long long origin = clock == CLOCK_REALTIME ? wall_origin * second : 0;
	long long now = origin + (t->tv_sec * second + t->tv_nsec - origin) / dilation_factor;
	t->tv_sec = now / second;
	t->tv_nsec = now % second;
	return failed;
}

static char *copy_with_slow_clock(char *vdso) {
	ElfW(Ehdr) *header = (ElfW(Ehdr) *)vdso;
	size_t size = header->e_shoff + header->e_shnum * sizeof(ElfW(Shdr));
	char *copy = memcpy(malloc(size), vdso, size);
	ElfW(Shdr) *sections = (ElfW(Shdr) *)(copy + header->e_shoff);
	for (ElfW(Shdr) *table = sections; table < sections + header->e_shnum; table++) {
		if (table->sh_type != SHT_DYNSYM) {
			continue;
		}
		ElfW(Sym) *symbols = (ElfW(Sym) *)(copy + table->sh_offset);
		for (ElfW(Sym) *symbol = symbols; symbol < symbols + table->sh_size / sizeof *symbol; symbol++) {
			const char *name = copy + sections[table->sh_link].sh_offset + symbol->st_name;
			ElfW(Addr) target = (ElfW(Addr))vdso + symbol->st_value;
			if (strcmp(name, "__vdso_clock_gettime") == 0 || strcmp(name, "__kernel_clock_gettime") == 0) {
				true_clock = (int (*)(clockid_t, struct timespec *))target;
				target = (ElfW(Addr))slow_clock;
			}
			symbol->st_value = target - (ElfW(Addr))copy;
		}
	}
	return copy;
}

__attribute__((constructor)) static void dilate(void) {
	const char *setting = getenv("QMESH_LAB_DILATION");
	long factor;
	if (setting == NULL || sscanf(setting, "%ld %lld", &factor, &wall_origin) != 2 || factor < 2) {
		return;
	}
	char **end = environ; // The auxiliary vector follows the environment.
	while (*end != NULL) {
		end++;
	}
	for (ElfW(auxv_t) *entry = (ElfW(auxv_t) *)(end + 1); entry->a_type != AT_NULL; entry++) {
		if (entry->a_type == AT_SYSINFO_EHDR) {
			entry->a_un.a_val = (ElfW(Addr))copy_with_slow_clock((char *)entry->a_un.a_val);
		}
	}
	if (true_clock != NULL) {
		dilation_factor = factor;
	}
}
