! Passes cells in every form that Fortran has. Each must move those cells, and touch no others.
program fortran_forms
  use upwell
  implicit none
  type :: point
    real :: before = -7, value = -7
    integer :: after = -7
  end type
  type :: field
    real, allocatable :: cells(:, :)
    real, pointer :: view(:, :)
  end type
  type(upwell_cluster) :: cluster
  type(upwell_array) :: a
  real, target :: h(0:9, -1:7), cube(3, 6, 5), flat(40)
  real, pointer :: p(:, :)
  type(point), target :: points(4, 3)
  class(point), allocatable :: shapes(:, :)
  complex, target :: z(4, 3)
  type(field) :: f
  real :: want(4, 3), back(4, 3)
  integer :: i, stat, failures = 0

  call cluster%connect()
  call cluster%create(a, "forms", "float32", shape=[4, 3])
  want = reshape([(real(i), i=1, 12)], [4, 3])
  allocate (f%cells(0:5, 0:4), shapes(4, 3))

! Writes X and reads into it. WHOLE is all the memory around it, of which only X may change.
#define WRITES(X) call clear(); call a%write(X, start=[1, 1]); call stored(__LINE__)
#define READS(X) call a%write(want, start=[1, 1]); call a%read(X, start=[1, 1])
#define KEPT(X, WHOLE) call expect(all(X == want) .and. count(WHOLE /= -7) == 12, __LINE__)
#define MOVES(X, WHOLE) WHOLE = -7; X = want; WRITES(X); WHOLE = -7; READS(X); KEPT(X, WHOLE)

  MOVES(h(1:4, 1:3), h)
  MOVES(h(1:8:2, 0:6:3), h)
  MOVES(h(4:1:-1, 3:1:-1), h)
  MOVES(cube(2, 2:5, 1:3), cube)
  MOVES(f%cells(1:4, 1:3), f%cells)
  associate (x => h(1:4, 1:3))
    MOVES(x, h)
    MOVES(x(:, :), h)
    associate (y => x(4:1:-1, :))
      MOVES(y, h)
    end associate
  end associate
  associate (x => cube(2, 2:5, 1:3))
    MOVES(x, cube)
  end associate
  associate (x => f%cells(1:4, 1:3))
    MOVES(x, f%cells)
  end associate
  p => h(1:8:2, 1:3)
  MOVES(p, h)
  p(0:, 5:) => h(4:1:-1, 1:3)
  MOVES(p, h)
  p(1:4, 1:3) => flat(1:36:3)
  MOVES(p, flat)
  f%view => h(2:5, 0:4:2)
  MOVES(f%view, h)

  MOVES(points%value, points%value)
  associate (x => points%value)
    MOVES(x, points%value)
  end associate
  p => points%value
  MOVES(p, points%value)
  MOVES(p(:, :), points%value)
  f%view => points%value
  MOVES(f%view, points%value)
  call through_assumed_shape(points%value)
  call through_assumed_shape(p)
  call expect(all(points%before == -7) .and. all(points%after == -7), __LINE__)
  MOVES(shapes%value, shapes%value)
  call expect(all(shapes%before == -7) .and. all(shapes%after == -7), __LINE__)

  h = -7
  call through_assumed_shape(h(1:4, 1:3))
  call through_assumed_rank(h(1:4, 1:3))
  call through_assumed_size(h(1:4, 1:3))
  call through_class(h(1:4, 1:3))
  KEPT(h(1:4, 1:3), h)

  h(1:3, 1:4) = transpose(want)
  WRITES(transpose(h(1:3, 1:4)))
  h(1:4, 1:3) = want
  WRITES(h([1, 2, 3, 4], 1:3))
  WRITES(2*h(1:4, 1:3) - want)
  associate (x => h(1:4, 1:3) + 0)
    WRITES(x)
  end associate

  ! A row has gaps though it has one dimension, and an empty section has nothing to move.
  associate (row => h(2, 1:3))
    call a%write(row + 1, start=[1, 1], count=[1, 3])
    call a%read(row, start=[1, 1], count=[1, 3])
    call expect(all(row == want(2, :) + 1) .and. all(h(3, 1:3) == want(3, :)), __LINE__)
  end associate
  i = 0
  call a%write(want, start=[1, 1])
  call a%write(h(1:4, 2:i), start=[1, 1])
  call a%write(h(3:i, 1:3), start=[1, 1])
  call a%write(h(3:i, 2:i), start=[1, 1])
  call a%read(h(1:4, 2:i), start=[1, 1])
  call a%write(back(:, 1:i), start=[1, 1])
  call a%write(back(:, 2:i), start=[1, 1], count=[4, 0])
  call stored(__LINE__)

  call of_unknown_size(back, back)
  call stored(__LINE__)

  points%after = reshape([(i, i=1, 12)], [4, 3])
  call a%set_attribute("codes", points(:, 2)%after)
  points%after = -7
  call a%get_attribute("codes", points(:, 1)%after)
  call expect(all(points(:, 1)%after == [5, 6, 7, 8]) .and. all(points%before == -7), __LINE__)
  associate (x => points(:, 1)%after)
    call a%set_attribute("codes", x(4:1:-1))
  end associate
  call a%get_attribute("codes", flat(1:8:2))
  call expect(all(flat(1:8:2) == [8, 7, 6, 5]), __LINE__)

  h = -7
  call a%read(h(1:4, 1:3), start=[2, 1], stat=stat)
  call expect(stat == upwell_out_of_range .and. all(h == -7), __LINE__)

  z = (-7, -7)
  p => z%im
  MOVES(p, p)
  call expect(all(real(z) == -7), __LINE__)
  if (failures > 0) error stop "wrong cells"

contains

  subroutine expect(holds, line)
    logical, intent(in) :: holds
    integer, intent(in) :: line
    if (holds) return
    print *, "wrong cells at line", line
    failures = failures + 1
  end subroutine

  subroutine clear()
    call a%write(0*want, start=[1, 1])
  end subroutine

  subroutine stored(line)
    integer, intent(in) :: line
    call a%read(back, start=[1, 1])
    call expect(all(back == want), line)
  end subroutine

  subroutine through_assumed_shape(x)
    real, intent(inout) :: x(0:, :)
    MOVES(x, x)
  end subroutine

  subroutine through_assumed_rank(x)
    real, intent(inout) :: x(..)
    WRITES(x)
    READS(x)
    select rank (x)
    rank (2)
      MOVES(x, x)
    end select
  end subroutine

  subroutine through_assumed_size(x)
    real, intent(inout) :: x(4, *)
    MOVES(x(:, :3), x(:, :3))
  end subroutine

  subroutine of_unknown_size(x, y)
    real, intent(inout) :: x(4, *), y(*)
    call refused(x)
    call refused(y)
  end subroutine

  subroutine refused(x)
    real, intent(inout) :: x(..)
    call a%write(x, start=[1, 1], stat=stat)
    call expect(stat == upwell_invalid_argument, __LINE__)
    call a%read(x, start=[1, 1], stat=stat)
    call expect(stat == upwell_invalid_argument, __LINE__)
  end subroutine

  subroutine through_class(x)
    class(*), intent(inout) :: x(:, :)
    select type (x)
    type is (real)
      MOVES(x, x)
    end select
  end subroutine

end program
