// Preloaded into bank processes. Delays syncs, and fails or blocks opening an archive's objects.
// The file named by DISK_FAULTS_PATH has two 32-bit integers: sync_delay_ms and archive_mode.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { ARCHIVE_WORKS, ARCHIVE_FAILS, ARCHIVE_BLOCKS };
static volatile struct { uint32_t sync_delay_ms, archive_mode; } *settings;

__attribute__((constructor)) static void map_settings(void) {
    int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("DISK_FAULTS_PATH"), O_RDONLY);
    void *address = mmap(NULL, sizeof *settings, PROT_READ, MAP_SHARED, descriptor, 0);
    if (address == MAP_FAILED) abort();
    close(descriptor);
    settings = address;
}

// Sleeps for a random time of up to twice sync_delay_ms, or until the delay is removed.
static void delay_sync(void) {
    if (!settings || !settings->sync_delay_ms) return;
    for (long remaining_ms = random() % (2 * settings->sync_delay_ms); remaining_ms > 0 && settings->sync_delay_ms; remaining_ms -= 5)
        usleep(5000);
}

int fsync(int descriptor) { delay_sync(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { delay_sync(); return syscall(SYS_fdatasync, descriptor); }

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = va_arg(arguments, mode_t);
    va_end(arguments);
    if (settings && strstr(path, "/data/archive/")) {
        while (settings->archive_mode == ARCHIVE_BLOCKS) usleep(20000);
        if (settings->archive_mode == ARCHIVE_FAILS) { errno = EIO; return -1; }
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
