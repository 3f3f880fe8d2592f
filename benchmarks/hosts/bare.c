// What a network can carry: the bytes of a message's three calls, with no TLS, replication or disk.
//
//   bare serve PORT
//   bare call PORT SECONDS CONNECTIONS HOST...     prints messages a second, after 2 s of warm-up
#define _GNU_SOURCE
#include <err.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { CALLS = 3, MOST_FILES = 65536, EVENTS = 256, WARM_UP_SECONDS = 2 };

// A send, a receive and a delete of a 4 KB body.
static const int REQUEST_BYTES[CALLS] = {5200, 800, 900};
static const int ANSWER_BYTES[CALLS] = {300, 5000, 200};

static struct {
  int call, bytes;
} links[MOST_FILES];
static char buffer[65536];

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void watch(int poller, int link) {
  setsockopt(link, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  links[link].call = links[link].bytes = 0;
  epoll_ctl(poller, EPOLL_CTL_ADD, link, &(struct epoll_event){EPOLLIN, {.fd = link}});
}

// Whether that read ended a request or an answer, whose sizes are given.
static bool read_whole(int link, const int *sizes) {
  int bytes = read(link, buffer, sizeof buffer);
  if (bytes <= 0) close(link);
  if (bytes <= 0 || (links[link].bytes += bytes) < sizes[links[link].call]) return false;
  links[link].bytes = 0;
  return true;
}

static int open_socket(const char *host, const char *port) {
  struct addrinfo hints = {.ai_flags = AI_PASSIVE, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *at;
  if (getaddrinfo(host, port, &hints, &at)) errx(1, "cannot resolve %s", host);
  int link = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(link, SOL_SOCKET, SO_REUSEPORT, &(int){1}, sizeof(int));
  if (host ? connect(link, at->ai_addr, at->ai_addrlen) : bind(link, at->ai_addr, at->ai_addrlen) || listen(link, 4096))
    err(1, "port %s", port);
  freeaddrinfo(at);
  return link;
}

static void serve(int poller, const char *port) {
  int listener = open_socket(NULL, port);
  watch(poller, listener);
  for (struct epoll_event events[EVENTS];;) {
    for (int i = 0, ready = epoll_wait(poller, events, EVENTS, -1); i < ready; i++) {
      int link = events[i].data.fd;
      if (link == listener) {
        watch(poller, accept(listener, NULL, NULL));
      } else if (read_whole(link, REQUEST_BYTES)) {
        send(link, buffer, ANSWER_BYTES[links[link].call], MSG_NOSIGNAL);
        links[link].call = (links[link].call + 1) % CALLS;
      }
    }
  }
}

static void call(int poller, const char *port, int seconds, int connections, char **hosts, int host_count) {
  int opened[connections];
  for (int i = 0; i < connections; i++) watch(poller, opened[i] = open_socket(hosts[i % host_count], port));
  for (int i = 0; i < connections; i++) send(opened[i], buffer, REQUEST_BYTES[0], MSG_NOSIGNAL);
  double start = now() + WARM_UP_SECONDS;
  long calls = 0;
  for (struct epoll_event events[EVENTS]; now() < start + seconds;) {
    for (int i = 0, ready = epoll_wait(poller, events, EVENTS, 100); i < ready; i++) {
      int link = events[i].data.fd;
      if (!read_whole(link, ANSWER_BYTES)) continue;
      calls += now() >= start;
      links[link].call = (links[link].call + 1) % CALLS;
      send(link, buffer, REQUEST_BYTES[links[link].call], MSG_NOSIGNAL);
    }
  }
  printf("%ld\n", calls / CALLS / seconds);
}

int main(int count, char **words) {
  int poller = epoll_create1(0);
  if (count == 3 && !strcmp(words[1], "serve")) serve(poller, words[2]);
  if (count < 6 || strcmp(words[1], "call")) errx(2, "usage: bare serve PORT, or bare call PORT SECONDS CONNECTIONS HOST...");
  call(poller, words[2], atoi(words[3]), atoi(words[4]), words + 5, count - 5);
}
