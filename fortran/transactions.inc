! Transactions, collective writes, and the tickets that let one rank commit what all have prepared.

subroutine begin(cluster, transaction, stat, errmsg)
  class(upwell_cluster), intent(in) :: cluster
  type(upwell_transaction), intent(out) :: transaction
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  call check(c_begin(cluster%handle, transaction%handle), stat, errmsg)
end subroutine

! Commits nothing more, but waits for a commit that was started, and gives its outcome.
subroutine close_transaction(transaction, stat, errmsg)
  class(upwell_transaction), intent(inout) :: transaction
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  if (present(stat)) stat = upwell_ok
  if (c_associated(transaction%handle)) call transaction%wait(stat, errmsg)
  call c_transaction_close(transaction%handle)
  transaction%handle = c_null_ptr
end subroutine

subroutine add_resize(transaction, array, shape, stat, errmsg)
  class(upwell_transaction), intent(in) :: transaction
  type(upwell_array), intent(in) :: array
  integer, intent(in) :: shape(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  if (size(shape) /= c_rank(array%handle)) then
    call spoil(transaction%handle)
    call refuse("the shape needs an extent for each dimension of an open array", stat, errmsg)
  else
    call check(c_add_resize(transaction%handle, array%handle, reversed(shape)), stat, errmsg)
  end if
end subroutine

subroutine add_publish(transaction, array, step, stat, errmsg)
  class(upwell_transaction), intent(in) :: transaction
  type(upwell_array), intent(in) :: array
  integer, intent(in) :: step
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  call check(c_add_publish(transaction%handle, array%handle, step - 1_c_int64_t), stat, errmsg)
end subroutine

! Adds `step` to all the group's arrays, with its time, and publishes it.
subroutine append(transaction, group, step, time, stat, errmsg)
  class(upwell_transaction), intent(in) :: transaction
  type(upwell_group), intent(in) :: group
  integer, intent(in) :: step
  class(*), intent(in) :: time
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  real(c_double) :: number
  logical :: exact
  exact = .true.
  select type (time)
  type is (real(real64)); number = time
  type is (real(real32)); number = time
  type is (integer(int32)); number = time
  type is (integer(int64))
    number = real(time, c_double)
    exact = abs(number) < 2.0_c_double**63
    if (exact) exact = int(number, int64) == time
  class default; exact = .false.
  end select
  if (exact) then
    call check(c_append(transaction%handle, group%handle, step - 1_c_int64_t, number), stat, errmsg)
  else
    call spoil(transaction%handle)
    call refuse("a time must be a number that real64 holds exactly", stat, errmsg)
  end if
end subroutine

! Stages the cells, and shows nothing. Send `ticket`, as bytes, to the rank that commits.
subroutine prepare(transaction, ticket, stat, errmsg)
  class(upwell_transaction), intent(in) :: transaction
  integer(int8), allocatable, intent(out) :: ticket(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  type(c_ptr) :: address
  integer(c_size_t) :: bytes
  integer(int8), pointer :: made(:)
  bytes = 0
  call check(c_prepare(transaction%handle, address, bytes), stat, errmsg)
  if (bytes == 0) then
    ticket = [0_int8]  ! No commit takes this, so a rank that failed cannot go unnoticed.
  else
    call c_f_pointer(address, made, [bytes])
    ticket = made
  end if
end subroutine

! `tickets` lie end to end, as MPI_Gatherv leaves them.
subroutine commit(transaction, tickets, stat, errmsg)
  class(upwell_transaction), intent(in) :: transaction
  integer(int8), intent(in), optional :: tickets(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  integer(c_int) :: reported_by_commit
  if (present(tickets)) then
    reported_by_commit = c_add_tickets(transaction%handle, tickets, size(tickets, kind=c_size_t))
  end if
  call check(c_commit(transaction%handle), stat, errmsg)
end subroutine

! Like `commit`, but it goes on behind the caller. It first waits for the last one.
subroutine start_commit(transaction, stat, errmsg)
  class(upwell_transaction), intent(in) :: transaction
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  call check(c_start(transaction%handle), stat, errmsg)
end subroutine

subroutine wait_for_commit(transaction, stat, errmsg)
  class(upwell_transaction), intent(in) :: transaction
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  call check(c_finish(transaction%handle), stat, errmsg)
end subroutine

! Whether `wait` would block.
logical function busy(transaction)
  class(upwell_transaction), intent(in) :: transaction
  busy = c_busy(transaction%handle) /= 0
end function

! Makes every later commit one rank's part of a collective write. Ranks count from 0, as in MPI.
! All give the run's one key from `upwell_new_key`. See `upwell_transaction_share` in upwell_c.h.
! `broadcast` is for upwell_mpi, whose ranks have just had a new key broadcast, and need not meet.
subroutine share(transaction, key, rank, ranks, stat, errmsg, broadcast)
  class(upwell_transaction), intent(in) :: transaction
  integer(int8), intent(in) :: key(:)
  integer, intent(in) :: rank, ranks
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  logical, intent(in), optional :: broadcast
  procedure(c_share), pointer :: join
  join => c_share
  if (present(broadcast)) then
    if (broadcast) join => c_share_broadcast
  end if
  call check(join(transaction%handle, key, size(key, kind=c_size_t), rank, ranks), stat, errmsg)
end subroutine

! A change that is refused here must fail the commit, as one that the C client refuses does.
subroutine spoil(transaction)
  type(c_ptr), intent(in) :: transaction
  integer(c_int) :: refused
  refused = c_add_publish(transaction, c_null_ptr, 0_c_int64_t)
end subroutine
