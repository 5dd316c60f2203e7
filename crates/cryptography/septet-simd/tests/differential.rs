//! Compares every operation of each vector backend with `blst`, one element at a time.

use std::{fmt::Debug, process::ExitCode};

use libtest_mimic::{Arguments, Trial};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use septet_simd::{
    Backend, BackendKind, Fp, Fr, Lanes, MAX_PRODUCT_COUNT, MAX_TERM_COUNT, PrimeLanes, Quadratic, build_mask,
    dispatch, invert_batch, is_lane_set,
};

const CASE_COUNT: usize = 3_000;

/// Returns zero, random elements, and elements whose integer or whose residue is near a power of two or the modulus.
fn list_samples<E: Lanes>(radix_bits: usize) -> Vec<E> {
    let one = E::one();
    let powers: Vec<E> = std::iter::successors(Some(one), |power| Some(power.scale(2))).take(radix_bits + 1).collect();
    let radix_inverse = powers[radix_bits].invert();
    let mut samples = vec![E::zero(); 100];
    for (_, &power) in powers.iter().enumerate().filter(|(bit, _)| bit % 52 < 2 || (bit + 1) % 48 < 2 || bit % 64 == 0)
    {
        for integer in [power, power - one, -power, one - power] {
            samples.extend([integer, integer * radix_inverse]);
        }
    }
    samples.extend(std::iter::successors(Some(radix_inverse), |value| Some(value.square() + one)).take(300));
    samples
}

/// Evaluates formulas that use every operation. `term_count` is the largest that `F` allows.
fn evaluate_formulas<F: Lanes>(a: F, b: F, term_count: u32) -> Vec<F> {
    let (large_a, large_b) = (a.scale(term_count), b.scale(term_count));
    let [a_factor, b_factor] = [large_a.to_factor(), (-large_b).to_factor()];
    let sums = [
        F::sum_products(&[[&a_factor; 2]; MAX_PRODUCT_COUNT]),
        F::sum_products(&[[&a_factor, &b_factor], [&b_factor; 2]]),
    ];
    let mut inverses = [a, a - b, b];
    invert_batch(&mut inverses);
    let mut results = vec![a + b, a - b, -a, a * b, a.square(), a.invert(), a * b - b * a, large_a, -large_a];
    results.extend([large_a * large_b, -large_a * large_b, (-large_a).square(), (-large_b).normalize() * a]);
    results.extend(sums.into_iter().flat_map(|sum| [sum, (-sum.scale(term_count)).square()]));
    results.extend([0, 1, 7].map(|count| (-large_a).square_repeatedly(count).scale(term_count)));
    results.extend(inverses);
    results
}

fn check_field<F: Lanes<Element: Debug>>(samples: &[F::Element], term_count: u32) {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..CASE_COUNT {
        let [a, b]: [Vec<_>; 2] = [(); 2].map(|()| samples.sample(&mut rng, F::LANE_COUNT).copied().collect());
        let (a_lanes, b_lanes) = (F::from_fn(|lane| a[lane]), F::from_fn(|lane| b[lane]));
        let expected: Vec<_> = a.iter().zip(&b).map(|(&a, &b)| evaluate_formulas(a, b, term_count)).collect();
        for (index, actual) in evaluate_formulas(a_lanes, b_lanes, term_count).into_iter().enumerate() {
            let expected: Vec<_> = expected.iter().map(|results| results[index]).collect();
            assert_eq!(actual.to_elements().collect::<Vec<_>>(), expected, "formula {index}");
            assert_eq!(actual.is_zero(), build_mask(expected.iter().map(|value| *value == Default::default())));
        }
        check_data_movement::<F>(&a, &b, &mut rng);
    }
}

fn check_data_movement<F: Lanes<Element: Debug>>(a: &[F::Element], b: &[F::Element], rng: &mut StdRng) {
    let (a_lanes, b_lanes) = (F::from_fn(|lane| a[lane]), F::from_fn(|lane| b[lane]));
    let (mask, sources): (u8, [u8; 8]) = rng.random();
    for (lane, actual) in F::select(mask, a_lanes, b_lanes).to_elements().enumerate() {
        assert_eq!(actual, if is_lane_set(mask, lane) { a[lane] } else { b[lane] });
    }
    let get_source = |lane: usize| usize::from(sources[lane]) % F::LANE_COUNT;
    let mut packed = vec![F::Packed::default(); F::LANE_COUNT];
    assert_eq!(F::gather(|lane| &packed[lane]).is_zero(), F::ALL_LANES);
    a_lanes.scatter(&mut packed, |item| item);
    for permuted in [a_lanes.permute(sources), F::gather(|lane| &packed[get_source(lane)])] {
        for (lane, actual) in permuted.to_elements().enumerate() {
            assert_eq!(actual, a[get_source(lane)]);
        }
    }
}

fn check_integers<F>(samples: &[F::Element])
where
    F: PrimeLanes<Element: PrimeLanes<Integer = F::Integer> + Debug, Integer: PartialEq + Debug>,
{
    for group in samples.chunks_exact(F::LANE_COUNT) {
        let integers: Vec<_> = group.iter().flat_map(|element| element.to_integers()).collect();
        assert_eq!(F::from_fn(|lane| group[lane]).to_integers().collect::<Vec<_>>(), integers);
        assert_eq!(F::from_integers(|lane| integers[lane]).to_elements().collect::<Vec<_>>(), group);
    }
}

fn check_base_field<B: Backend>() {
    let samples = [416, 384].map(list_samples::<Fp>).concat();
    check_field::<B::Fp>(&samples, MAX_TERM_COUNT);
    check_integers::<B::Fp>(&samples);
}

fn check_quadratic_extension<B: Backend>() {
    let parts = [416, 384].map(list_samples::<Fp>).concat();
    let samples: Vec<_> =
        parts.iter().flat_map(|&real| parts.iter().map(move |&imaginary| Quadratic::new(real, imaginary))).collect();
    check_field::<Quadratic<B::Fp>>(&samples, MAX_TERM_COUNT / 2);
}

fn check_scalar_field<B: Backend>() {
    let samples = [260, 288].map(list_samples::<Fr>).concat();
    check_field::<B::Fr>(&samples, MAX_TERM_COUNT);
    check_integers::<B::Fr>(&samples);
}

fn check_portable_backend() {
    let (three, five) = (Fr::one().scale(3), Fr::from_integers(|_| [5, 0, 0, 0]));
    assert_eq!((three * five - three.square()).scale(12).0, blstrs::Scalar::from(72));
    assert_eq!(five.invert() * -five, Fr(-blstrs::Scalar::from(1)));
}

fn create_trial(name: &str, check: impl FnOnce() + Send + 'static) -> Trial {
    Trial::test(name, || {
        check();
        Ok(())
    })
}

/// Returns a test of each vector backend, which is reported as ignored on a processor that cannot run it.
fn create_vector_trials(name: &str, check: fn(BackendKind)) -> [Trial; 2] {
    ["ifma", "avx2"].map(|backend_name| {
        let kind = BackendKind::list_supported().iter().copied().find(|kind| kind.to_string() == backend_name);
        let run_check = move || check(kind.expect("the processor lacks the backend's instructions"));
        create_trial(&format!("{backend_name}::{name}"), run_check).with_ignored_flag(kind.is_none())
    })
}

fn main() -> ExitCode {
    let vector_trials = [
        create_vector_trials("matches_blst_in_base_field", |kind| dispatch!(kind, B => check_base_field::<B>())),
        create_vector_trials(
            "matches_blst_in_quadratic_extension",
            |kind| dispatch!(kind, B => check_quadratic_extension::<B>()),
        ),
        create_vector_trials("matches_blst_in_scalar_field", |kind| dispatch!(kind, B => check_scalar_field::<B>())),
    ];
    let mut trials = Vec::from(vector_trials).into_flattened();
    trials.push(create_trial("matches_blstrs_in_portable_backend", check_portable_backend));
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
