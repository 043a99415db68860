! One cycle of a small ocean forecast: waves run round an island, on a staggered grid.
!
!   mpirun -n 6 model 2027-01-06 [STEP]
!
! Every rank hands over its own tile of each hour's fields, and computes on while the step is saved.
! With STEP, a rank is killed there. Run it again, on any number of ranks, and it restarts.
program model
  use, intrinsic :: iso_c_binding, only: c_int
  use, intrinsic :: iso_fortran_env, only: int8, int64, real64
  use mpi_f08
  use upwell
  use upwell_mpi
  implicit none

  integer, parameter :: lons = 180, lats = 90, steps = 25, substeps = 4
  integer, parameter :: restart_every = 6  ! As real models do, it restarts only from some steps.
  real, parameter :: courant = 0.5, land = 1e20
  type(upwell_cluster) :: cluster
  type(upwell_group) :: run
  type(upwell_array) :: height_out, u_out, v_out
  type(upwell_transaction) :: part
  type(MPI_Comm) :: grid
  ! With a halo. u lies on each cell's east face, and v on its north face.
  real, allocatable, dimension(:, :) :: height, u, v
  logical, allocatable, dimension(:, :) :: wet, wet_u, wet_v
  character(32) :: day, word
  character(:), allocatable :: name
  integer :: rank, ranks, i0, i1, j0, j1, done, step, fatal_step, i, j

  call MPI_Init()
  call get_command_argument(1, day)
  call get_command_argument(2, word)
  if (day == "") error stop "usage: model YYYY-MM-DD [STEP]"
  fatal_step = 0
  if (word /= "") read (word, *) fatal_step
  name = "forecast/"//trim(day)
  call share_out_tiles()

  call cluster%connect()
  if (rank == 0) call begin_or_restart()
  call MPI_Bcast(done, 1, MPI_INTEGER, 0, grid)
  call cluster%open(height_out, name//"/height")
  call cluster%open(u_out, name//"/u")
  call cluster%open(v_out, name//"/v")
  call cluster%begin(part)
  call upwell_share(part, grid)
  if (done > 0) then
    call load(height_out, height, wet)
    call load(u_out, u, wet_u)
    call load(v_out, v, wet_v)
  end if

  do step = done + 1, steps
    if (step > 1) call advance()
    call save_step()
  end do

  call part%wait()
  call part%close()
  call height_out%close()
  call u_out%close()
  call v_out%close()
  call run%close()
  call cluster%disconnect()
  call MPI_Finalize()

contains

  subroutine save_step()
    call part%write(height_out, merge(height(i0:i1, j0:j1), land, wet), start=[i0, j0, step])
    call part%write(u_out, merge(u(i0:i1, j0:j1), land, wet_u), start=[i0, j0, step])
    call part%write(v_out, merge(v(i0:i1, j0:j1), land, wet_v), start=[i0, j0, step])
    if (rank == 0) call part%append(run, step, time=step - 1)
    call part%wait()  ! Now the step before this one is saved, on all ranks.
    if (step == fatal_step .and. rank == ranks - 1) call die()
    call part%start()
  end subroutine

  ! Sets `done`, the last step that need not be computed again.
  subroutine begin_or_restart()
    integer(int64) :: latest
    integer :: stat
    call cluster%open(run, name, stat=stat)
    if (stat == upwell_not_found) call create_cycle()
    if (stat /= upwell_ok) call cluster%open(run, name)
    call run%get_latest(latest)
    done = int(latest)/restart_every*restart_every
    call run%unpublish(done + 1)
    if (done > 0) print "(a, i0)", "restarting after step ", done
  end subroutine

  ! Built under a hidden name, so that readers meet it whole.
  subroutine create_cycle()
    character(:), allocatable :: draft
    type(upwell_array) :: array
    integer :: stat
    draft = "forecast/."//trim(day)
    call cluster%remove(draft, stat=stat)
    call cluster%create_group(run, draft)
    call run%set_attribute("Conventions", "CF-1.11")
    call run%close()
    call create_axis(draft, "lon", [(2*i - 1.0, i=1, lons)], "degrees_east")
    call create_axis(draft, "lon_u", [(2.0*i, i=1, lons)], "degrees_east")
    call create_axis(draft, "lat", [(2*j - 91.0, j=1, lats)], "degrees_north")
    call create_axis(draft, "lat_v", [(2*j - 90.0, j=1, lats)], "degrees_north")
    call create_field(draft//"/height", ["lon  ", "lat  ", "time "], "m")
    call create_field(draft//"/u", ["lon_u", "lat  ", "time "], "m s-1")
    call create_field(draft//"/v", ["lon  ", "lat_v", "time "], "m s-1")

    call cluster%create(array, draft//"/time", "float64", shape=[0], dims=["time"])
    call array%set_attribute("units", "hours since "//trim(day))
    call array%set_attribute("calendar", "proleptic_gregorian")
    call array%close()

    call cluster%create(array, draft//"/mask", "int8", shape=[lons, lats], dims=["lon", "lat"])
    call array%write([((merge(1_int8, 0_int8, is_sea(i, j)), i=1, lons), j=1, lats)], &
                     start=[1, 1], count=[lons, lats])
    call array%set_attribute("flag_values", [0_int8, 1_int8])
    call array%set_attribute("flag_meanings", "land sea")
    call array%close()
    call cluster%rename(draft, name)
  end subroutine

  subroutine create_axis(group, dim, degrees, units)
    character(*), intent(in) :: group, dim, units
    real, intent(in) :: degrees(:)
    type(upwell_array) :: array
    call cluster%create(array, group//"/"//dim, "float32", shape=shape(degrees), dims=[dim])
    call array%write(degrees, start=[1])
    call array%set_attribute("units", units)
    call array%close()
  end subroutine

  subroutine create_field(path, dims, units)
    character(*), intent(in) :: path, dims(3), units
    type(upwell_array) :: array
    call cluster%create(array, path, "float32", shape=[lons, lats, 0], chunks=[64, 64, 1], &
                        dims=dims, fill_value=land)
    call array%set_attribute("_FillValue", land)
    call array%set_attribute("units", units)
    call array%close()
  end subroutine

  subroutine load(array, field, is_wet)
    type(upwell_array), intent(in) :: array
    real, intent(inout) :: field(i0 - 1:, j0 - 1:)
    logical, intent(in) :: is_wet(:, :)
    call array%read(field(i0:i1, j0:j1), start=[i0, j0, done])
    where (.not. is_wet) field(i0:i1, j0:j1) = 0
  end subroutine

  ! Tiles grow towards the north and east, and none lines up with the chunks.
  subroutine share_out_tiles()
    integer :: counts(2), place(2)
    counts = 0
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    call MPI_Dims_create(ranks, 2, counts)
    call MPI_Cart_create(MPI_COMM_WORLD, 2, counts, [.true., .true.], .false., grid)
    call MPI_Comm_rank(grid, rank)
    call MPI_Cart_coords(grid, rank, 2, place)
    i0 = nint(lons*(real(place(1))/counts(1))**1.3) + 1
    i1 = nint(lons*(real(place(1) + 1)/counts(1))**1.3)
    j0 = nint(lats*(real(place(2))/counts(2))**1.3) + 1
    j1 = nint(lats*(real(place(2) + 1)/counts(2))**1.3)

    allocate (height(i0 - 1:i1 + 1, j0 - 1:j1 + 1), source=0.0)
    allocate (u, v, source=height)
    allocate (wet(i0:i1, j0:j1), wet_u(i0:i1, j0:j1), wet_v(i0:i1, j0:j1))
    do concurrent(i=i0:i1, j=j0:j1)
      wet(i, j) = is_sea(i, j)
      wet_u(i, j) = wet(i, j) .and. is_sea(modulo(i, lons) + 1, j)
      wet_v(i, j) = wet(i, j) .and. is_sea(i, j + 1)
      if (wet(i, j)) height(i, j) = real(exp(-((i - 60)**2 + (j - 45)**2)/50.0_real64))
    end do
  end subroutine

  pure logical function is_sea(i, j)
    integer, intent(in) :: i, j
    is_sea = j > 4 .and. j <= lats - 4 .and. (i - 90)**2 + (j - 50)**2 > 12**2
  end function

  subroutine advance()
    integer :: substep
    do substep = 1, substeps
      call fill_halo(height)
      where (wet_u) u(i0:i1, j0:j1) = u(i0:i1, j0:j1) - &
        courant*(height(i0 + 1:i1 + 1, j0:j1) - height(i0:i1, j0:j1))
      where (wet_v) v(i0:i1, j0:j1) = v(i0:i1, j0:j1) - &
        courant*(height(i0:i1, j0 + 1:j1 + 1) - height(i0:i1, j0:j1))
      call fill_halo(u)
      call fill_halo(v)
      height(i0:i1, j0:j1) = height(i0:i1, j0:j1) - courant* &
        ((u(i0:i1, j0:j1) - u(i0 - 1:i1 - 1, j0:j1)) + (v(i0:i1, j0:j1) - v(i0:i1, j0 - 1:j1 - 1)))
    end do
  end subroutine

  subroutine fill_halo(field)
    real, intent(inout) :: field(i0 - 1:, j0 - 1:)
    field(i0 - 1, j0:j1) = passed(field(i1, j0:j1), axis=0, direction=+1)
    field(i1 + 1, j0:j1) = passed(field(i0, j0:j1), axis=0, direction=-1)
    field(i0:i1, j0 - 1) = passed(field(i0:i1, j1), axis=1, direction=+1)
    field(i0:i1, j1 + 1) = passed(field(i0:i1, j0), axis=1, direction=-1)
  end subroutine

  ! Gives an edge to one neighbour, and takes the opposite neighbour's.
  function passed(edge, axis, direction) result(taken)
    real, intent(in) :: edge(:)
    integer, intent(in) :: axis, direction
    real :: taken(size(edge))
    integer :: from, to
    taken = edge
    call MPI_Cart_shift(grid, axis, direction, from, to)
    call MPI_Sendrecv_replace(taken, size(taken), MPI_REAL, to, 0, from, 0, grid, MPI_STATUS_IGNORE)
  end function

  subroutine die()
    interface
      integer(c_int) function raise(signal) bind(c)
        import
        integer(c_int), value :: signal
      end function
    end interface
    integer(c_int), parameter :: sigkill = 9
    if (raise(sigkill) /= 0) error stop "cannot raise SIGKILL"
  end subroutine

end program
