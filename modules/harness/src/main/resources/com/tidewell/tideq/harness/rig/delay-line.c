// delay-line DEVICE MICROS LOSS_PERCENT: hands each packet that is routed into a tun device back
// to the kernel that much later, or loses it. It stands in for netem, which not every kernel has.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

// Waking for each packet would cost more than carrying it.
#define TICK_MICROS 200
#define READS_A_TURN 256

struct packet {
  struct packet *next;
  int64_t due_micros;
  size_t size;
  char bytes[];
};

static int64_t now_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000LL + now.tv_nsec / 1000;
}

static int attach(const char *device) {
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
  strncpy(request.ifr_name, device, IFNAMSIZ - 1);
  int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  // With these offloads, as on a real card, up to 64 KB pass as one packet and are not summed.
  if (tun < 0 || ioctl(tun, TUNSETIFF, &request) || ioctl(tun, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)) {
    perror(device);
    exit(1);
  }
  return tun;
}

int main(int count, char **arguments) {
  if (count != 4) return 2;
  int tun = attach(arguments[1]);
  // On average a packet waits half a tick to be read, and half a tick once it is due.
  int64_t delay_micros = atoll(arguments[2]) - TICK_MICROS;
  double loss = atof(arguments[3]) / 100;
  static char buffer[1 << 17];
  struct packet *oldest = NULL, *newest = NULL;
  prctl(PR_SET_TIMERSLACK, 1);
  for (;;) {
    int reads = 0;
    for (ssize_t size; reads < READS_A_TURN && (size = read(tun, buffer, sizeof buffer)) > 0; reads++) {
      if (drand48() < loss) continue;
      struct packet *packet = malloc(sizeof *packet + size);
      *packet = (struct packet){.due_micros = now_micros() + delay_micros, .size = size};
      memcpy(packet->bytes, buffer, size);
      if (oldest) newest->next = packet;
      else oldest = packet;
      newest = packet;
    }
    for (int64_t now = now_micros(); oldest && oldest->due_micros <= now;) {
      struct packet *packet = oldest;
      oldest = packet->next;
      if (write(tun, packet->bytes, packet->size) < 0) perror("write");
      free(packet);
    }
    if (!oldest) poll(&(struct pollfd){.fd = tun, .events = POLLIN}, 1, -1);
    else if (reads < READS_A_TURN) usleep(TICK_MICROS - now_micros() % TICK_MICROS);
  }
}
