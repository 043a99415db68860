! Reductions on the nodes.

! `over` and `weight_dims` count dimensions from 1. `values` gets the box's cells along the others,
! and `weights` has them along `weight_dims`, both in array element order.
subroutine reduce(array, statistic, values, start, count, over, weights, weight_dims, stat, errmsg)
  class(upwell_array), intent(in) :: array
  character(*), intent(in) :: statistic
  real(real64), allocatable, target, intent(out) :: values(:)
  integer, intent(in) :: start(:), count(:), over(:)
  real(real64), intent(in), optional :: weights(:)
  integer, intent(in), optional :: weight_dims(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  real(real64), allocatable, target :: dense(:)
  integer, allocatable :: varying(:)
  type(c_box) :: box
  integer :: n, d, failure

  n = size(start)
  allocate (dense(0), varying(0))
  if (present(weights)) dense = weights
  if (present(weights)) varying = over
  if (present(weight_dims)) varying = weight_dims
  if (n > max_rank .or. size(count) /= n .or. any([over, varying] < 1 .or. [over, varying] > n)) then
    call refuse("start and count need one entry for each dimension of the array, and over and "// &
                "weight_dims must name some of those", stat, errmsg)
    return
  end if
  box%rank = n
  box%start(:n) = reversed(start) - 1
  box%count(:n) = reversed(count)
  allocate (values(product(int(max(count, 0), int64), [(all(over /= d), d=1, n)])), stat=failure)
  if (failure /= 0) then
    call refuse("the result would not fit in memory", stat, errmsg)
    return
  end if
  call check(c_reduce(array%handle, box, to_c(statistic), mask_of(over), address_of(dense), &
                      size(dense, kind=c_size_t), mask_of(varying), address_of(values), &
                      size(values, kind=c_size_t)), stat, errmsg)
contains
  integer(c_int) function mask_of(dims)
    integer, intent(in) :: dims(:)
    mask_of = iany(ishft(1, n - dims))
  end function
end subroutine
