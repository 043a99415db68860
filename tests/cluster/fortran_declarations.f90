! Daily ensembles along "step". test_installed_tree.py checks which of them it leaves.
program fortran_declarations
  use, intrinsic :: iso_fortran_env
  use upwell
  implicit none

  type(upwell_cluster) :: cluster
  type(upwell_group) :: days, day, first, pair
  type(upwell_array) :: sst(2)
  type(upwell_transaction) :: tx
  integer(int64) :: latest
  integer :: stat
  character(300) :: message

  call cluster%connect()
  call cluster%begin(tx)
  call cluster%create_group(days, "days")
  call days%retain_cycles(1, stat=stat, errmsg=message)
  if (stat /= upwell_invalid_argument .or. index(message, "set_cycles") == 0) error stop "guessed"
  call days%set_cycles("%Y%m%d", steps=2, members=["m?"], count=2)
  call days%retain_cycles(1)

  call run("days/20270105", 2)
  call run("days/20270106", 1)  ! It dies, and deletes nothing.
  call cluster%open(first, "days/20270105")
  call run("days/20270107", 2)
  call first%get_latest(latest, stat=stat)
  if (stat /= upwell_not_found) error stop "kept an old cycle"
  call run("days/20270108", 1)
  call day%finish()
  call run("days/20270109", 1)

  call members("pair")
  call cluster%open(pair, "pair")
  call pair%publish(1, stat=stat, errmsg=message)
  if (stat /= upwell_invalid_argument .or. index(message, "set_members") == 0) error stop "guessed"
  call pair%set_members([character(8) :: "m1", "m2"])
  call tx%append(pair, 1, 0)
  call tx%commit()
  call pair%wait(1)
  call pair%finish(stat=stat)
  if (stat /= upwell_invalid_argument) error stop "finished what is no cycle"
  call tx%close()

contains

  subroutine members(name)
    character(*), intent(in) :: name
    type(upwell_group) :: member
    type(upwell_array) :: hours
    integer :: i
    do i = 1, 2
      associate (path => name//"/m"//achar(48 + i))
        call cluster%create_group(member, path)
        call member%set_steps("step")
        call cluster%create(hours, path//"/step", "int32", shape=[0], dims=["step"])
        call cluster%create(sst(i), path//"/sst", "float32", shape=[3, 0], dims=["x   ", "step"])
        call member%set_steps("step", stat=stat, every_s=21600)
        if (stat /= upwell_invalid_argument) error stop "gave an interval to steps without units"
      end associate
    end do
  end subroutine

  subroutine run(name, steps)
    character(*), intent(in) :: name
    integer, intent(in) :: steps
    integer :: step, i
    call members(name)
    call cluster%open(day, name)
    do step = 1, steps
      do i = 1, 2
        call tx%write(sst(i), [1.0, 2.0, 3.0]*i, start=[1, step])
      end do
      call tx%append(day, step, 6*step)
      call tx%commit()
    end do
  end subroutine
end program
