! Exercises the Fortran module. test_installed_tree.py then looks at the array from Python.
program fortran_checks
  use, intrinsic :: iso_fortran_env, only: int32, int64, real64
  use upwell
  implicit none
  type(upwell_cluster) :: cluster
  type(upwell_array) :: grid, unopened
  integer(int32) :: tile(4, 3), line(2), cell
  integer(int64), allocatable :: extents(:)
  integer(int64) :: latest
  real(real64), allocatable :: means(:)
  character(300) :: message
  integer :: i, stat

  call cluster%connect()
  call cluster%create(grid, "grid", "int32", shape=[6, 5, 2], chunks=[4, 2, 1], &
                      dims=["x   ", "y   ", "time"], partition=["x", "y"], fill_value=-1)
  tile = reshape([(i, i=1, 12)], [4, 3])
  call grid%write(tile, start=[2, 3, 2])
  call grid%write(tile(1, :), start=[1, 1, 1], count=[1, 3, 1], stride=[1, 2, 1])
  call grid%read(line, start=[3, 4, 2], stride=[2, 1, 1])
  if (any(line /= [6, 8])) error stop "strided read"
  call grid%read(cell, start=[6, 5, 2])
  if (cell /= -1) error stop "fill value"
  call grid%reduce("mean", means, start=[1, 3, 2], count=[6, 2, 1], over=[1, 3])
  if (any(means /= [2.5, 6.5])) error stop "mean"
  call grid%reduce("sum", means, [2, 3, 2], [2, 2, 1], over=[2], weights=[1d0, 10d0])
  if (any(means /= [51, 62])) error stop "weighted sum"
  call grid%reduce("median", means, [2, 3, 2], [2, 2, 1], over=[2], stat=stat)
  if (stat /= upwell_invalid_argument) error stop "unknown statistic"

  call grid%resize([-1, -1, 4])
  call grid%get_shape(extents)
  if (any(extents /= [6, 5, 4])) error stop "shape"
  call grid%get_latest(latest)
  if (latest /= 0) error stop "nothing is published"
  call grid%publish(2)
  call grid%wait(2)
  call grid%get_latest(latest)
  if (latest /= 2) error stop "latest"
  call grid%set_attribute("units", 'a "b"')
  call grid%set_attribute("scale", 0.5_real64)
  call grid%write(tile, start=[1, 1, 3])
  call grid%drop(3, 3)

  call grid%wait(1, timeout=0.01, stat=stat)
  if (stat /= upwell_timed_out) error stop "timeout"
  call grid%read(cell, start=[1, 1, 3], stat=stat)
  if (stat /= upwell_dropped) error stop "dropped step"
  call grid%write(tile, start=[4, 1, 1], stat=stat)
  if (stat /= upwell_out_of_range) error stop "past the end"
  call grid%write(tile, start=[0, 1, 1], stat=stat)
  if (stat /= upwell_out_of_range) error stop "before the start"
  call grid%write(real(tile), start=[1, 1, 1], stat=stat, errmsg=message)
  if (stat /= upwell_invalid_argument .or. index(message, "float32") == 0) error stop "wrong type"
  call grid%write(tile, start=[1, 1], stat=stat)
  if (stat /= upwell_invalid_argument) error stop "wrong rank"
  call grid%write(tile, start=[1, 1, 1], count=[2, 2, 1], stat=stat)
  if (stat /= upwell_invalid_argument) error stop "wrong size"
  call cluster%create(unopened, "other", "float64", shape=[2], fill_value=1.0, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "wrong fill value"
  call cluster%open(unopened, "missing", stat=stat)
  if (stat /= upwell_not_found) error stop "missing array"
  call unopened%publish(1, stat=stat)
  if (stat /= upwell_invalid_argument) error stop "unopened array"
  call grid%close()
  call cluster%disconnect()
end program
