//! Compares the slice operations of each curve and backend with `blstrs` and `jubjub`.

use ff::{Field, PrimeField};
use group::{Curve, CurveAffine, Group};
use jubjub::{AffinePoint, Base, ExtendedPoint};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use septet_curve::{
    BackendKind, BatchArithmetic, decompress_jubjub_points, get_g1_arithmetic, get_g2_arithmetic, get_jubjub_arithmetic,
};

/// Returns pairs with repeated, opposite and identity points, and with extreme and random scalars.
fn generate_pairs<P: CurveAffine>(pair_count: usize, rng: &mut StdRng) -> (Vec<P>, Vec<P::Scalar>) {
    let mut points = vec![P::identity()];
    points.extend((0..5).map(|_| P::Curve::random(&mut *rng).to_affine()).flat_map(|point| [point, -point]));
    let one = P::Scalar::ONE;
    let extremes = [P::Scalar::ZERO, one, -one, 8.into(), 0x8888.into(), P::Scalar::from_u128(u128::MAX)];
    let generate_pair = |_| {
        let scalar = if rng.random() { P::Scalar::random(&mut *rng) } else { *extremes.choose(rng).unwrap() };
        (*points.choose(rng).unwrap(), scalar)
    };
    (0..pair_count).map(generate_pair).unzip()
}

fn check_curve<P: CurveAffine>(get_arithmetic: fn(BackendKind) -> &'static dyn BatchArithmetic<P>) {
    let (points, scalars) = generate_pairs::<P>(3_000, &mut StdRng::seed_from_u64(1));
    let products: Vec<_> = points.iter().zip(&scalars).map(|(point, scalar)| *point * scalar).collect();
    for &kind in BackendKind::list_supported() {
        let arithmetic = get_arithmetic(kind);
        for count in [0, 1, 7, 8, 9, 100, 3_000] {
            assert_eq!(arithmetic.sum_products(&points[..count], &scalars[..count]), products[..count].iter().sum());
        }
        let ones = vec![P::Scalar::ONE; points.len()];
        assert_eq!(arithmetic.sum_products(&points, &ones), points.iter().map(P::to_curve).sum());

        let multiplier = arithmetic.prepare_base(P::generator());
        for count in [0, 1, 9, 515] {
            let expected: Vec<_> = products[..count].iter().map(Curve::to_affine).collect();
            assert_eq!(arithmetic.multiply_pairs(&points[..count], &scalars[..count]), expected);
            let expected: Vec<_> =
                scalars[..count].iter().map(|scalar| (P::generator() * scalar).to_affine()).collect();
            assert_eq!(multiplier.multiply_all(&scalars[..count]), expected);
        }
        assert_eq!(arithmetic.prepare_base(P::identity()).multiply_all(&scalars[..9]), [P::identity(); 9]);

        for factors in [&[8][..], &[0, 0], &[-1, 120, -840, 7, 15], &[i64::MIN, i64::MAX]] {
            check_columns(arithmetic, &points.chunks(19).take(factors.len()).collect::<Vec<_>>(), factors);
        }
    }
}

fn check_columns<P: CurveAffine>(arithmetic: &dyn BatchArithmetic<P>, columns: &[&[P]], factors: &[i64]) {
    let multiply =
        |point: P, factor: i64| (if factor < 0 { -point } else { point }) * P::Scalar::from(factor.unsigned_abs());
    let combine_row = |row: usize| {
        columns.iter().zip(factors).map(|(column, factor)| multiply(column[row], *factor)).sum::<P::Curve>().to_affine()
    };
    assert_eq!(
        arithmetic.combine_columns(columns, factors),
        (0..columns[0].len()).map(combine_row).collect::<Vec<_>>()
    );
}

#[test]
fn matches_library_in_g1() {
    check_curve(get_g1_arithmetic);
}

#[test]
fn matches_library_in_g2() {
    check_curve(get_g2_arithmetic);
}

#[test]
fn matches_library_in_jubjub() {
    check_curve(get_jubjub_arithmetic);
}

#[test]
fn decompresses_exactly_the_encodings_that_jubjub_accepts() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut encodings: Vec<[u8; 32]> = (0..1_000).map(|_| rng.random()).collect();
    encodings.extend((0..100).map(|_| ExtendedPoint::random(&mut rng).to_affine().to_bytes()));
    // The points of order 4, 1 and 2, then the first two with the modulus added to y.
    encodings.extend([Base::ZERO, Base::ONE, -Base::ONE].map(|y| y.to_bytes()));
    encodings.extend([1, 2].map(|low_byte| {
        let mut bytes = (-Base::ONE).to_bytes();
        bytes[0] = low_byte;
        bytes
    }));
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    let expected: Vec<_> = encodings.iter().map(|bytes| AffinePoint::from_bytes(*bytes).into_option()).collect();
    for &kind in BackendKind::list_supported() {
        assert_eq!(decompress_jubjub_points(kind, &encodings), expected);
        assert_eq!(decompress_jubjub_points(kind, &[]), []);
    }
}
