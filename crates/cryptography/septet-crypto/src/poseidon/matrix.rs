//! The linear algebra that prepares the permutation's constants.

use crate::Scalar;
use ff::Field;
use std::array::from_fn;

pub(super) type Matrix<C, const WIDTH: usize> = [[C; WIDTH]; WIDTH];

pub(super) fn build_identity<const WIDTH: usize>() -> Matrix<Scalar, WIDTH> {
    from_fn(|row| from_fn(|column| Scalar::from(u64::from(row == column))))
}

/// Replaces the first row and column of `matrix` by those of the identity.
pub(super) fn isolate_minor<const WIDTH: usize>(matrix: &Matrix<Scalar, WIDTH>) -> Matrix<Scalar, WIDTH> {
    let mut result = build_identity();
    for row in 1..WIDTH {
        result[row][1..].copy_from_slice(&matrix[row][1..]);
    }
    result
}

pub(super) fn multiply_vector<const WIDTH: usize>(
    matrix: &Matrix<Scalar, WIDTH>,
    vector: &[Scalar; WIDTH],
) -> [Scalar; WIDTH] {
    matrix.map(|row| row.iter().zip(vector).map(|(left, right)| left * right).sum())
}

pub(super) fn multiply_matrices<const WIDTH: usize>(
    left: &Matrix<Scalar, WIDTH>,
    right: &Matrix<Scalar, WIDTH>,
) -> Matrix<Scalar, WIDTH> {
    left.map(|row| from_fn(|column| (0..WIDTH).map(|index| row[index] * right[index][column]).sum()))
}

/// Gauss-Jordan elimination. It needs no row exchange, because every minor of an MDS matrix is invertible.
pub(super) fn invert_matrix<const WIDTH: usize>(mut matrix: Matrix<Scalar, WIDTH>) -> Matrix<Scalar, WIDTH> {
    let mut inverse = build_identity();
    for pivot in 0..WIDTH {
        let scale = matrix[pivot][pivot].invert().expect("leading minors are invertible");
        let mut elimination = build_identity();
        for (row, entries) in elimination.iter_mut().enumerate() {
            entries[pivot] = if row == pivot { scale } else { -matrix[row][pivot] * scale };
        }
        matrix = multiply_matrices(&elimination, &matrix);
        inverse = multiply_matrices(&elimination, &inverse);
    }
    inverse
}
