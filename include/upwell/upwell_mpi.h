/* Collective writes for MPI programs in C and C++. Upwell itself does not link MPI. */
#ifndef UPWELL_UPWELL_MPI_H
#define UPWELL_UPWELL_MPI_H

/* NOLINTBEGIN: this is C. */
#include <mpi.h>

#include "upwell/upwell_c.h"

/* All ranks of `comm` call it once. It is the only call that uses MPI, so any thread level will do.
 * See `upwell_transaction_share`. */
static inline upwell_code upwell_transaction_share_mpi(upwell_transaction* transaction,
                                                       MPI_Comm comm) {
  unsigned char key[UPWELL_KEY_BYTES];
  int rank, ranks;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &ranks);
  upwell_new_key(key);
  MPI_Bcast(key, UPWELL_KEY_BYTES, MPI_BYTE, 0, comm);
  return upwell_transaction_share_broadcast(transaction, key, sizeof key, rank, ranks);
}
/* NOLINTEND */

#endif
