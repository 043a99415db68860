/* Appends step 0, at time 6, to the group that is named. */
#include <stdio.h>
#include <upwell/upwell_c.h>

int main(int count, char** words) {
  upwell_cluster* cluster;
  upwell_group* run;
  upwell_transaction* part;
  if (count != 2 || upwell_connect(NULL, 0, &cluster) ||
      upwell_group_open(cluster, words[1], &run) || upwell_transaction_begin(cluster, &part) ||
      upwell_transaction_append(part, run, 0, 6) || upwell_transaction_commit(part)) {
    fprintf(stderr, "%s\n", upwell_error());
    return 1;
  }
  return 0;
}
