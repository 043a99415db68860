// Delays and drops the packets that are routed into a TUN device, for kernels that lack netem.
// Usage: delay_line DEVICE DELAY_US LOST_SHARE
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { kMostPackets = 1024, kMtu = 9000 };

static struct Packet {
  long due_ns, size;
  char bytes[kMtu];
} line[kMostPackets];

static long NowNs(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

int main(int count, char** words) {
  struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  struct pollfd tun = {open("/dev/net/tun", O_RDWR | O_NONBLOCK)};
  if (count != 4) return 2;
  strncpy(device.ifr_name, words[1], IFNAMSIZ - 1);
  if (ioctl(tun.fd, TUNSETIFF, &device) != 0) return 1;
  const long delay_ns = atol(words[2]) * 1000;
  const double lost_share = atof(words[3]);
  srand48(getpid());
  // A wire waits for no processor.
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1});
  prctl(PR_SET_TIMERSLACK, 1);
  for (long first = 0, end = 0;;) {
    struct Packet *oldest = &line[first % kMostPackets], *newest = &line[end % kMostPackets];
    const long left_ns = first < end ? oldest->due_ns - NowNs() : 1000000000;
    const int has_room = end - first < kMostPackets;
    if (left_ns <= 0) {
      (void)!write(tun.fd, oldest->bytes, oldest->size);
      ++first;
    } else if (has_room && (newest->size = read(tun.fd, newest->bytes, kMtu)) > 0) {
      newest->due_ns = NowNs() + delay_ns;
      end += drand48() >= lost_share;
    } else {
      tun.events = has_room ? POLLIN : 0;
      ppoll(&tun, 1, &(struct timespec){left_ns / 1000000000, left_ns % 1000000000}, 0);
    }
  }
}
