/* Each rank writes its row of six steps behind itself. The last rank dies with step 4 under way. */
#include <signal.h>
#include <stdio.h>
#include <upwell/upwell_mpi.h>

#define CHECK(call) \
  if ((call) != UPWELL_OK) return fprintf(stderr, "%s\n", upwell_error()), 1

enum { kColumns = 1 << 20 };
static int32_t row[kColumns];

int main(int argc, char** argv) {
  upwell_cluster* cluster;
  upwell_array* field;
  upwell_transaction* part;
  int rank, ranks;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  CHECK(upwell_connect(NULL, 0, &cluster));
  CHECK(upwell_open(cluster, "field", &field));
  CHECK(upwell_transaction_begin(cluster, &part));
  CHECK(upwell_transaction_share_mpi(part, MPI_COMM_WORLD));
  for (int step = 0; step < 6; ++step) {
    const upwell_box box = {.rank = 3, .start = {step, rank, 0}, .count = {1, 1, kColumns}};
    for (int i = 0; i < kColumns; ++i) row[i] = 1 + step;
    CHECK(upwell_transaction_write(part, field, &box, "int32", row, sizeof row));
    if (rank == 0) CHECK(upwell_transaction_publish(part, field, step));
    CHECK(upwell_transaction_start(part));
    if (step == 4 && rank == ranks - 1) raise(SIGKILL);
  }
  CHECK(upwell_transaction_wait(part));
  return MPI_Finalize();
}
