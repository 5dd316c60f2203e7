// Preloaded into the processes of a bank. The compiler's command line defines CLOCK_OFFSET_MS and SYNC_DELAY_MS.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NANOSECONDS_PER_SECOND 1000000000LL

// Declares `next`, the definition of the function `name` in the C library.
#define LOAD_NEXT(name)                  \
    static __typeof__(name) *_Atomic next; \
    if (!next) next = dlsym(RTLD_NEXT, #name)

int clock_gettime(clockid_t clock, struct timespec *time) {
    LOAD_NEXT(clock_gettime);
    int result = next(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        long long time_ns = time->tv_sec * NANOSECONDS_PER_SECOND + time->tv_nsec + CLOCK_OFFSET_MS * 1000000LL;
        time->tv_sec = time_ns / NANOSECONDS_PER_SECOND;
        time->tv_nsec = time_ns % NANOSECONDS_PER_SECOND;
    }
    return result;
}

static void wait_for_disk(void) {
    struct timespec delay = {SYNC_DELAY_MS / 1000, SYNC_DELAY_MS % 1000 * 1000000L};
    while (SYNC_DELAY_MS > 0 && nanosleep(&delay, &delay) != 0 && errno == EINTR) {
    }
}

int fsync(int descriptor) {
    LOAD_NEXT(fsync);
    wait_for_disk();
    return next(descriptor);
}

int fdatasync(int descriptor) {
    LOAD_NEXT(fdatasync);
    wait_for_disk();
    return next(descriptor);
}

ssize_t pwritev2(int descriptor, const struct iovec *buffers, int buffer_count, off_t offset, int flags) {
    LOAD_NEXT(pwritev2);
    if (flags & (RWF_DSYNC | RWF_SYNC)) wait_for_disk();
    return next(descriptor, buffers, buffer_count, offset, flags);
}
