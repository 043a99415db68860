// Keeps an attribute from promising a fill value that the array does not have.
#pragma once

#include "client/cluster/client.h"
#include "upwell/transaction.h"

namespace upwell {

// As in netCDF, a program may set `_FillValue` before it writes, and expect unwritten cells to be
// missing. An array's fill is fixed when it is made, so this refuses the attribute if cells that
// are left out would read as zeros. So it does a packing that comes without a marker, unless
// it can show that no cell is unwritten.
Task<Status> CheckDeclaredFills(Client& client, const Transaction& transaction);

}  // namespace upwell
