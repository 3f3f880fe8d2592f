// Preloaded into a node, to slow or stall its disk and to move its clocks.
// The harness steers it through the file that TIDEQ_SHIM_CONTROL names.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

struct control {
  int64_t clock_offset_seconds;
  int64_t sync_delay_millis; // negative: stalled
  int64_t skipped_nanos;     // what the monotonic clocks leave out
};

static struct control no_faults;
static volatile struct control *control = &no_faults;

#define REAL(name) \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void attach(void) {
  const char *path = getenv("TIDEQ_SHIM_CONTROL");
  int fd = path ? open(path, O_RDONLY) : -1;
  if (fd < 0) return;
  void *mapped = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, fd, 0);
  if (mapped != MAP_FAILED) control = mapped;
  close(fd);
}

static void wait_for_disk(void) {
  while (control->sync_delay_millis < 0) usleep(5000);
  int64_t millis = control->sync_delay_millis;
  if (millis > 0) usleep(millis * 1000);
}

int fsync(int fd) {
  REAL(fsync);
  wait_for_disk();
  return real(fd);
}

int fdatasync(int fd) {
  REAL(fdatasync);
  wait_for_disk();
  return real(fd);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
  REAL(pwrite64);
  if (control->sync_delay_millis != 0 && (fcntl(fd, F_GETFL) & (O_DSYNC | O_DIRECT))) wait_for_disk();
  return real(fd, bytes, count, offset);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
  return pwrite64(fd, bytes, count, offset);
}

static void add_nanos(struct timespec *time, int64_t nanos) {
  int64_t sum = time->tv_sec * 1000000000LL + time->tv_nsec + nanos;
  *time = (struct timespec){sum / 1000000000LL, sum % 1000000000LL};
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  REAL(clock_gettime);
  // A thread may be stopped in the middle of this, and must then read both again.
  int64_t skipped;
  int result;
  do {
    skipped = control->skipped_nanos;
    result = real(clock, now);
  } while (skipped != control->skipped_nanos);
  if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)) add_nanos(now, -skipped);
  if (result == 0 && clock == CLOCK_REALTIME) now->tv_sec += control->clock_offset_seconds;
  return result;
}

// The kernel's clock has not moved, so move deadlines back to it. A deadline is on the wall
// clock if it is later than 2001: no machine has been up for that long.
int pthread_cond_timedwait(pthread_cond_t *cond, pthread_mutex_t *mutex, const struct timespec *until) {
  struct timespec deadline = *until;
  int on_wall_clock = deadline.tv_sec > 1000000000;
  if (on_wall_clock) deadline.tv_sec -= control->clock_offset_seconds;
  else add_nanos(&deadline, control->skipped_nanos);
  return pthread_cond_clockwait(cond, mutex, on_wall_clock ? CLOCK_REALTIME : CLOCK_MONOTONIC, &deadline);
}
