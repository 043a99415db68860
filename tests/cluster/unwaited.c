/* Starts a write of one cell of "field", and ends as its second argument says. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <upwell/upwell_c.h>

int main(int argc, char** argv) {
  upwell_cluster* cluster;
  upwell_array* field;
  upwell_transaction* part;
  const upwell_box box = {1, {atoi(argv[1])}, {1}};
  const int32_t cell = 6;
  if (upwell_connect(NULL, 0, &cluster) || upwell_open(cluster, "field", &field) ||
      upwell_transaction_begin(cluster, &part) ||
      upwell_transaction_write(part, field, &box, "int32", &cell, sizeof cell) ||
      upwell_transaction_start(part)) {
    return 2;
  }
  if (strcmp(argv[2], "wait") == 0) upwell_transaction_wait(part);
  if (strcmp(argv[2], "exit") != 0) upwell_transaction_close(part);
  printf("done");
  return 0;
}
