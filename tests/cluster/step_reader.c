/* Reads each step of the array "steps" that standard input names, and prints its cells. The
 * argument, if any, is the memory for read-ahead. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <upwell/upwell_c.h>

static void check(upwell_code code) {
  if (code == UPWELL_OK) return;
  fprintf(stderr, "%s\n", upwell_error());
  exit(1);
}

int main(int count, char** words) {
  upwell_cluster* cluster;
  upwell_array* steps;
  const upwell_connect_options options = {.read_ahead = count > 1 ? words[1] : NULL};
  check(upwell_connect_with(NULL, &options, &cluster));
  check(upwell_open(cluster, "steps", &steps));
  for (int64_t step; scanf("%" SCNd64, &step) == 1;) {
    int32_t cells[2];
    const upwell_box box = {.rank = 2, .start = {step, 0}, .count = {1, 2}};
    check(upwell_read(steps, &box, "int32", cells, sizeof cells));
    printf("%" PRId32 " %" PRId32 "\n", cells[0], cells[1]);
    fflush(stdout);
  }
  upwell_close(steps);
  upwell_disconnect(cluster);
  return 0;
}
