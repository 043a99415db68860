! Does what step_reader.c does. Standard input counts the steps from zero here too.
program step_reader
  use, intrinsic :: iso_fortran_env
  use upwell
  implicit none

  type(upwell_cluster) :: cluster
  type(upwell_array) :: steps
  character(32) :: memory
  integer(int32) :: cells(2)
  integer :: step, stat

  if (command_argument_count() == 0) then
    call cluster%connect()
  else
    call get_command_argument(1, memory)
    call cluster%connect(read_ahead=memory)
  end if
  call cluster%open(steps, "steps")
  do
    read (input_unit, *, iostat=stat) step
    if (stat /= 0) exit
    call steps%read(cells, start=[1, step + 1])
    print *, cells
    flush (output_unit)
  end do
  call steps%close()
  call cluster%disconnect()
end program
