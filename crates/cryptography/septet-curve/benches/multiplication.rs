//! Microseconds of CPU time per point for the slice operations, beside `blstrs` and `jubjub`.

mod common;

use blstrs::{G1Projective, G2Projective};
use common::measure_seconds;
use ff::{Field, PrimeField};
use group::{Curve, CurveAffine};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use septet_curve::{
    BackendKind, BatchArithmetic, decompress_jubjub_points, get_g1_arithmetic, get_g2_arithmetic, get_jubjub_arithmetic,
};

const POINT_COUNT: usize = 1_024;
const SUM_POINT_COUNT: usize = 32_768;

type GetArithmetic<P> = fn(BackendKind) -> &'static dyn BatchArithmetic<P>;

fn print_row(label: &str, point_count: usize, library_seconds: f64, measure: impl Fn(BackendKind) -> f64) {
    let to_microseconds = |seconds: f64| seconds * 1e6 / point_count as f64;
    print!("{label:<32} library {:>7.2}", to_microseconds(library_seconds));
    for &kind in BackendKind::list_supported() {
        print!("  {kind} {:>7.2}", to_microseconds(measure(kind)));
    }
    println!();
}

fn generate_pairs<P: CurveAffine>(get_arithmetic: GetArithmetic<P>, pair_count: usize) -> (Vec<P>, Vec<P::Scalar>) {
    let mut rng = StdRng::seed_from_u64(1);
    let [logarithms, scalars]: [Vec<_>; 2] =
        [(); 2].map(|()| (0..pair_count).map(|_| Field::random(&mut rng)).collect());
    (get_arithmetic(BackendKind::detect()).prepare_base(P::generator()).multiply_all(&logarithms), scalars)
}

fn print_multiplications<P: CurveAffine>(name: &str, get_arithmetic: GetArithmetic<P>) {
    let (points, scalars) = generate_pairs(get_arithmetic, POINT_COUNT);
    let multiply = |(point, scalar): (&P, &P::Scalar)| (*point * scalar).to_affine();
    let library_seconds = measure_seconds(|| points.iter().zip(&scalars).map(multiply).collect::<Vec<_>>());
    print_row(&format!("{name} variable base"), POINT_COUNT, library_seconds, |kind| {
        measure_seconds(|| get_arithmetic(kind).multiply_pairs(&points, &scalars))
    });
    print_row(&format!("{name} fixed base"), POINT_COUNT, library_seconds, |kind| {
        let multiplier = get_arithmetic(kind).prepare_base(points[0]);
        measure_seconds(|| multiplier.multiply_all(&scalars))
    });
}

fn print_sum<P: CurveAffine>(
    label: &str,
    get_arithmetic: GetArithmetic<P>,
    (points, scalars): (Vec<P>, Vec<P::Scalar>),
    sum_with_library: impl Fn(&[P::Curve], &[P::Scalar]) -> P::Curve,
) {
    let projective: Vec<_> = points.iter().map(P::to_curve).collect();
    let expected = sum_with_library(&projective, &scalars);
    print_row(label, points.len(), measure_seconds(|| sum_with_library(&projective, &scalars)), |kind| {
        measure_seconds(|| assert_eq!(get_arithmetic(kind).sum_products(&points, &scalars), expected))
    });
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global().unwrap();
    print_multiplications("G1", get_g1_arithmetic);
    print_multiplications("G2", get_g2_arithmetic);
    print_multiplications("Jubjub", get_jubjub_arithmetic);
    print_sum("G1 sum", get_g1_arithmetic, generate_pairs(get_g1_arithmetic, SUM_POINT_COUNT), G1Projective::multi_exp);
    print_sum("G2 sum", get_g2_arithmetic, generate_pairs(get_g2_arithmetic, SUM_POINT_COUNT), G2Projective::multi_exp);

    let (points, _) = generate_pairs(get_jubjub_arithmetic, POINT_COUNT);
    let encodings: Vec<_> = points.iter().map(jubjub::AffinePoint::to_bytes).collect();
    let library_seconds = measure_seconds(|| jubjub::AffinePoint::batch_from_bytes(encodings.iter().copied()));
    print_row("Jubjub decompression", POINT_COUNT, library_seconds, |kind| {
        measure_seconds(|| decompress_jubjub_points(kind, &encodings))
    });
    // The library has no multi-scalar multiplication, so it multiplies one by one.
    let weights = StdRng::seed_from_u64(2).random_iter().take(POINT_COUNT).map(jubjub::Fr::from_u128).collect();
    print_sum("Jubjub sum, 128-bit scalars", get_jubjub_arithmetic, (points, weights), |points, scalars| {
        points.iter().zip(scalars).map(|(point, scalar)| point * scalar).sum()
    });
}
