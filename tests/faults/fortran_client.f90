! Reads or writes one box for each line of input, and answers with the call's code. The cells pass
! through a file. The arguments are that file, the array's name and the timeout.
program fortran_client
  use, intrinsic :: iso_fortran_env
  use upwell
  implicit none

  type(upwell_cluster) :: cluster
  type(upwell_array) :: array
  type(upwell_transaction) :: change
  character(500) :: path, name, word, message
  real(real64), allocatable :: cells(:, :, :)
  real :: timeout
  integer :: start(3), count(3), stride(3), stat, file

  call get_command_argument(1, path)
  call get_command_argument(2, name)
  call get_command_argument(3, word)
  read (word, *) timeout
  do
    call cluster%connect(timeout=timeout, stat=stat)
    if (stat == upwell_ok) call cluster%open(array, trim(name), stat=stat)
    if (stat == upwell_ok) exit
    if (stat /= upwell_unavailable) error stop "cannot open the array"
  end do
  do
    read (input_unit, *, iostat=stat) word, start, count, stride
    if (stat /= 0) exit
    allocate (cells(count(1), count(2), count(3)))
    open (newunit=file, file=path, access="stream")
    message = ""
    if (word /= "read") read (file) cells
    select case (word)
    case ("read")
      call array%read(cells, start, count, stride, stat=stat, errmsg=message)
      write (file) cells
    case ("write")
      call array%write(cells, start, count, stride, stat=stat, errmsg=message)
    case ("start")
      call cluster%begin(change)
      call change%write(array, cells, start, count, stride, stat=stat, errmsg=message)
      cells = 0  ! The transaction has its own copy.
      if (stat == upwell_ok) call change%start(stat=stat, errmsg=message)
      if (stat == upwell_ok) call change%wait(stat=stat, errmsg=message)
      call change%close()
    end select
    close (file)
    deallocate (cells)
    print '(i0, 1x, a)', stat, trim(message)
    flush (output_unit)
  end do
end program
