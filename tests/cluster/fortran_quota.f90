! Meets the quota of 12 bytes that test_installed_tree.py has given "full".
program fortran_quota
  use, intrinsic :: iso_fortran_env, only: int64
  use upwell
  implicit none
  type(upwell_cluster) :: cluster
  type(upwell_array) :: line
  integer(int64) :: charged, quota
  character(300) :: message
  integer :: stat

  call cluster%connect()
  call cluster%create(line, "full/line", "int32", shape=[4])
  call line%write([1, 2, 3, 4], start=[1], stat=stat, errmsg=message)
  if (stat /= upwell_quota_exceeded .or. index(message, "'full'") == 0) error stop "refusal"
  call cluster%get_usage("full", charged, quota)
  if (charged /= 0 .or. quota /= 12) error stop "usage under a quota"
  call line%write([1, 2], start=[1])
  call cluster%get_usage("full/line", charged, quota)
  if (charged <= 0 .or. quota /= -1) error stop "usage without one"
  call line%close()
  call cluster%disconnect()
end program
