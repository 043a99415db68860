! Collective writes for MPI programs. Compile this file with your own, so that Upwell needs no MPI.
module upwell_mpi
  use, intrinsic :: iso_fortran_env, only: int8
  use mpi_f08
  use upwell
  implicit none
  private

  ! All ranks of `comm` call it once. It is the only call that uses MPI. See `transaction%share`.
  public :: upwell_share
  interface upwell_share
    module procedure share_among, share_among_handle
  end interface

contains

  subroutine share_among(transaction, comm, stat, errmsg)
    type(upwell_transaction), intent(in) :: transaction
    type(MPI_Comm), intent(in) :: comm
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int8) :: key(upwell_key_bytes)
    integer :: rank, ranks
    call MPI_Comm_rank(comm, rank)
    call MPI_Comm_size(comm, ranks)
    call upwell_new_key(key)
    call MPI_Bcast(key, size(key), MPI_BYTE, 0, comm)
    call transaction%share(key, rank, ranks, stat, errmsg, broadcast=.true.)
  end subroutine

  ! For programs that use the module `mpi`, or mpif.h.
  subroutine share_among_handle(transaction, comm, stat, errmsg)
    type(upwell_transaction), intent(in) :: transaction
    integer, intent(in) :: comm
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call share_among(transaction, MPI_Comm(comm), stat, errmsg)
  end subroutine

end module
