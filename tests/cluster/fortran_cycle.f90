! Groups, transactions, tickets and typed attributes. test_installed_tree.py checks what it leaves.
program fortran_cycle
  use, intrinsic :: iso_fortran_env
  use upwell
  implicit none

  type(upwell_cluster) :: cluster
  type(upwell_group) :: run, none
  type(upwell_array) :: map, sst, time
  type(upwell_transaction) :: tx
  integer(int8), allocatable :: left(:), right(:), failed(:)
  integer(int64) :: latest, length
  real :: tile(4, 3), row(4)
  integer :: stat, step

  call cluster%connect()
  call cluster%wait("cycle", timeout=0.05, stat=stat)
  if (stat /= upwell_timed_out) error stop "waited for a name that is not there"
  call cluster%open(none, "cycle", stat=stat)
  if (stat /= upwell_not_found) error stop "opened a group that is not there"
  call cluster%create_group(run, "first")
  call cluster%create_group(none, "cycle")
  call cluster%rename("first", "second")
  call cluster%rename("second", "cycle", replace=.true.)
  call cluster%create_group(none, "first")
  call cluster%remove("first")
  call none%set_attribute("title", "gone", stat=stat)
  if (stat /= upwell_not_found) error stop "used a group that was deleted"
  call cluster%create_group(none, "first")
  call cluster%wait("cycle")
  call cluster%create(sst, "cycle/sst", "float32", shape=[4, 3, 0], dims=["x   ", "y   ", "time"])
  call cluster%create(time, "cycle/time", "int32", shape=[0], dims=["time"])
  call time%set_attribute("units", "hours since 2027-01-06")
  call run%set_attribute("title", "a cycle")
  call run%set_attribute("member", 7_int16)
  call sst%set_attribute("valid_range", [-2.0, 40.1])
  call sst%set_attribute("big", huge(1_int64))
  call sst%set_attribute("z", (1.0, -2.0))
  call sst%set_attribute("flag", .true., stat=stat)
  if (stat /= upwell_invalid_argument) error stop "took a logical"
  call run%retain(3)
  call run%retain_cycles(1, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "took variables for cycles"
  call cluster%create(map, "map", "float32", shape=[4, 3], dims=["lon", "lat"])
  call map%drop(1, 2, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "dropped latitudes unasked"
  call map%drop(1, 2, dim="lat")
  call map%close()

  call cluster%begin(tx)
  do step = 1, 5
    tile = step
    call tx%write(sst, tile(1:3:2, :), start=[1, 1, step], stride=[2, 1, 1])
    call tx%prepare(left)
    call tx%write(sst, -tile(2:4:2, :), start=[2, 1, step], stride=[2, 1, 1])
    call tx%prepare(right)
    call tx%append(run, step, 6*step)
    call tx%commit([left, right(2:)], stat=stat)
    if (stat /= upwell_invalid_argument) error stop "took a damaged ticket"
    call tx%append(run, step, 6*step)
    call tx%commit([left, right])
  end do
  call tx%commit(left, stat=stat)
  if (stat /= upwell_already_exists) error stop "took a ticket twice"

  call tx%write(sst, 1, start=[1, 1, 6], stat=stat)
  call tx%prepare(failed, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "prepared a part that lacks a write"
  call tx%append(run, 6, 36)
  call tx%commit(failed, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "committed without one rank's part"
  call tx%append(run, 7, 42, stat=stat)
  if (stat /= upwell_out_of_range) error stop "left a gap"
  call tx%append(run, 6, 36.5, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "rounded a time"
  call tx%commit(stat=stat)
  if (stat == upwell_ok) error stop "committed after a failure"

  call tx%append(run, 5, 30, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "appended over a published step"
  call tx%commit(stat=stat)
  call tx%append(run, 6, 30, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "repeated a time"
  call tx%commit(stat=stat)

  call run%unpublish(5)
  call sst%write(tile, start=[1, 1, 5])
  call tx%append(run, 5, 27, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "gave written cells another time"
  call tx%commit(stat=stat)
  call run%unpublish(5)
  call tx%write(sst, tile(:, 1), start=[1, 1, 5])
  call tx%append(run, 5, 27)
  call tx%commit()
  call sst%read(row, start=[1, 2, 5])
  if (any(row == row)) error stop "a withdrawn step's cells got another time"

  call sst%read(tile, start=[1, 1, 3])
  if (any(tile(1:3:2, :) /= 3) .or. any(tile(2:4:2, :) /= -3)) error stop "lost a ticket's cells"

  call run%unpublish(1)  ! From before the window, which keeps steps 3 to 5.
  do step = 1, 3
    tile = step
    tile(2:4:2, :) = -step
    call tx%write(sst, tile, start=[1, 1, step])
    call tx%append(run, step, 6*step)
    call tx%commit()
  end do
  tile = 5
  call run%unpublish(4)
  call run%wait(4, timeout=0.05, stat=stat)
  if (stat /= upwell_timed_out) error stop "a withdrawn step counts"
  call tx%write(sst, 10*tile, start=[1, 1, 4])
  call tx%append(run, 4, 24.0_real64)
  call tx%commit()
  call run%wait(4)
  call run%get_latest(latest)
  call run%get_length(length)
  if (latest /= 4 .or. length /= 5) error stop "miscounted the steps"
  call tx%close()
  call run%close()
end program
