use alloc::string::ToString;
use alloc::vec::Vec;
use core::convert::Infallible;

use super::accounts::{MAX_ENTRY_COUNT, build_reports};
use super::packing::{pack_reports, unpack_reports};
use super::report::{GRANT_ID, shorten_id};
use super::*;
use crate::archive::{PartStatus, RETENTION_TIME};
use crate::crypto::{Digest, Signature, decode_value, encode_value};
use crate::environment::Environment;
use crate::wire::PartKey;
use crate::{Instant, NodeId, Round};

const DEVICE: KeyPrefix = [1; 8];
const FIRST_CYCLE: u64 = 6_000_000;
const PERIOD: Duration = Duration::from_secs(300);

fn create_boot(index: usize) -> Claims {
    Claims::new(Digest::compute("boot", &index).to_prefix())
}

fn create_policy() -> Policy {
    Policy { period: PERIOD, ..Policy::default() }
}

fn create_view(cycle: u64, share: f64) -> CycleView {
    let allocation = Some(Allocation { round: Round(cycle), share, is_absent: false });
    let bounds_ms = get_cycle_bounds_ms(&create_policy(), cycle);
    CycleView { cycle, bounds_ms, confirmed_round: Some(Round(1)), allocation, ..CycleView::default() }
}

fn draw_volume(cycle: u64) -> f64 {
    Digest::compute("volume", &cycle).to_short() as f64 / u64::MAX as f64 * 3.0
}

/// Reports `volume` in `cycle`, under an id that only `cycle` has. Without a claim of that id, it is outage water.
fn report_volume(
    claims: &Claims,
    accounts: &mut Accounts,
    cycle: u64,
    volume: f64,
) -> Result<bool, ReportError> {
    let (policy, time) = (create_policy(), DeliveryTime::Age(Duration::ZERO));
    let context = (1, &policy, policy.get_cycle_start(cycle));
    Ok(claims.report_delivery(accounts, context, (cycle.to_le_bytes(), volume), time)?.1)
}

fn deliver_cycle(claims: &mut Claims, accounts: &mut Accounts, cycle: u64, volume: f64) {
    let view = create_view(cycle, volume * 1.1);
    claims.observe_cycle(accounts, &view);
    claims.claim_cycle(accounts, &view, (cycle.to_le_bytes(), None), Some(f64::INFINITY)).unwrap();
    assert_eq!(report_volume(claims, accounts, cycle, volume), Ok(true));
}

fn replicate_accounts(accounts: &mut Accounts) -> Vec<DeliveryReport> {
    let mut reports = Vec::new();
    while accounts.has_backlog() {
        for report in build_reports(DEVICE, accounts.list_entries(accounts.get_replicated_sequence())) {
            assert!(accounts.mark_replicated(report.sequences));
            reports.push(report);
        }
    }
    reports
}

/// Writes the pages of `history` that are due, and returns them.
fn write_history(
    history: &mut History,
    environment: &Environment,
    accounts: &mut Accounts,
) -> Vec<HistoryPage> {
    history.build_pages(environment, accounts);
    let pages = history.take_unsaved_pages(accounts);
    assert!(history.take_unsaved_pages(accounts).is_empty());
    pages
}

/// Returns all that a recorder gets from `history`.
fn read_history(history: &History, environment: &Environment, accounts: &Accounts) -> Vec<DeliveryReport> {
    let mut reports: Vec<DeliveryReport> = Vec::new();
    loop {
        let signed = history.sign_reports(
            environment,
            accounts,
            reports.last().map_or(0, |last| last.sequences.last),
            usize::MAX,
        );
        if signed.is_empty() {
            return reports;
        }
        reports.extend(signed.iter().map(|signed| match signed {
            SignedReport::Device(packed, _) => packed.unpack_report().unwrap(),
            _ => panic!("{signed:?} is not signed by its device"),
        }));
    }
}

fn compute_bill<'a>(reports: impl IntoIterator<Item = &'a DeliveryReport>) -> f64 {
    summarize_reports(reports).values().map(|delivery| delivery.delivered).sum()
}

/// Returns the report of a claim and its delivery in `cycle`, which follows that of the previous cycle.
fn create_delivery(cycle: u64, volume: f64) -> DeliveryReport {
    let (mut claims, mut accounts) = (create_boot(0), Accounts::default());
    deliver_cycle(&mut claims, &mut accounts, cycle - 1, 1.0);
    replicate_accounts(&mut accounts);
    deliver_cycle(&mut claims, &mut accounts, cycle, volume);
    replicate_accounts(&mut accounts).remove(0)
}

/// Returns the unsigned report of the delivery with `index` at `device`.
fn create_report(device: u8, index: u32) -> SignedReport {
    let report =
        DeliveryReport { device: [device; 8], ..create_delivery(FIRST_CYCLE + u64::from(index), 1.0) };
    SignedReport::Device(PackedReport::new(&report), Signature::from_bytes(&[4; 64]))
}

fn create_replica(generation: u8, indexes: impl Iterator<Item = u32>) -> Replica {
    let mut replica = Replica::new([generation; 6]);
    indexes.for_each(|index| replica.insert_report(Duration::ZERO, DEVICE, create_report(1, index)));
    replica
}

fn create_format1_report() -> format1::SignedReport {
    let events = [
        (5, Event::Delivered { id: [2; 8], volume: 1.0 }),
        (7, Event::Claimed { id: [6; 8], granted: 2.0 }),
        (7, Event::Unclaimed),
        (7, Event::Offered),
        (8, Event::Missed { cycle_count: 9 }),
    ];
    let entries = events.map(|(cycle, event)| format1::Entry { cycle, event }).into();
    let report = format1::Report {
        device: DEVICE,
        boot: [3; 6],
        first_cycle: 0,
        first_index: 5,
        previous_total: 5.0,
        entries,
    };
    format1::SignedReport { report, signature: Signature::from_bytes(&[4; 64]) }
}

#[test]
fn the_encoding_of_a_report_is_frozen() {
    let [five, one, two] = [5.0_f64, 1.0, 2.0].map(f64::to_le_bytes);
    let expected: [&[u8]; 12] = [
        &[1; 8],
        &[3; 6],
        &[0, 5],
        &five,
        &[5, 5, 1],
        &[2; 8],
        &one,
        &[7, 0],
        &[6; 8],
        &two,
        &[7, 2, 7, 3, 8, 4, 9],
        &[4; 64],
    ];
    assert_eq!(encode_value(&create_format1_report()), expected.concat());
}

/// Returns [`create_delivery`] of the first cycle, under the claim `id`.
fn create_delivery_with_id(id: ClaimHash, volume: f64) -> DeliveryReport {
    let mut report = create_delivery(FIRST_CYCLE, volume);
    report.entries.last_mut().unwrap().event = Event::Delivered { id: shorten_id(id), volume };
    report
}

/// Returns reports with every kind of entry.
fn create_varied_reports() -> Vec<(NodeId, DeliveryReport)> {
    let strip_report = |report| DeliveryReport { device: [0; 8], boot: [0; 6], ..report };
    let mut varied = create_format1_report().report.to_report();
    varied.sequences = Sequences { previous: 0, first: 9, last: 1 << 61 };
    varied.entries[3].manifest_version = 100_001;
    (varied.entries[1].start_ms, varied.entries[2].end_ms) = (u64::MAX, 77);
    let [first, last] = [0.1 + 0.2, -0.0].map(|volume| create_delivery_with_id(GRANT_ID, volume));
    let reports = [first, varied, last];
    [7, 3, 3].map(NodeId).into_iter().zip(reports.map(strip_report)).collect()
}

#[test]
fn packed_reports_keep_their_bits_and_their_encoding_is_frozen() {
    let (reports, bytes) = (create_varied_reports(), pack_reports(&create_varied_reports()));
    assert_eq!(encode_value(&unpack_reports(&bytes).unwrap()), encode_value(&reports));
    assert_eq!((bytes.len(), Digest::compute("test", &bytes).to_short()), (180, 10_087_996_772_993_624_031));
    assert!((0..bytes.len()).all(|length| unpack_reports(&bytes[..length]).is_none()));
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(unpack_reports(&damaged).is_none_or(|reports| reports.len() <= 256));
    }
}

#[test]
fn a_delivery_in_a_batch_takes_little_more_than_the_digits_of_its_volume_and_its_short_id() {
    let measure_batch = |has_ids: bool, convert_volume: fn(f64) -> f64| {
        let create_row = |index: u32| {
            let id = if has_ids { Digest::compute("claim id", &index).to_prefix() } else { GRANT_ID };
            let report = create_delivery_with_id(id, convert_volume(draw_volume(index.into())));
            (NodeId(1000 + index), report.remove_reported_grants())
        };
        pack_reports(&Vec::from_iter((0..62).map(create_row))).len()
    };
    let [plain, lengths] = [false, true].map(|has_ids| {
        [
            measure_batch(has_ids, |volume| libm::round(volume * 1e3) / 1e3),
            measure_batch(has_ids, |volume| volume),
        ]
    });
    assert!(plain[0] < 62 * 2 + 30 && plain[1] < 62 * 7 + 30, "{plain:?}");
    assert!((0..2).all(|index| lengths[index] <= plain[index] + 62 * 3 + 16), "{lengths:?} and {plain:?}");
}

#[test]
fn a_report_with_an_invalid_volume_or_length_is_malformed() {
    let is_well_formed = |edit: fn(&mut DeliveryReport)| {
        let mut report = create_delivery(FIRST_CYCLE, 1.0);
        edit(&mut report);
        PackedReport::new(&report).unpack_report().is_some()
    };
    assert!(is_well_formed(|_| ()));
    assert!(!is_well_formed(|report| report.entries.clear()));
    assert!(!is_well_formed(|report| report.sequences.previous = report.sequences.last));
    assert!(!is_well_formed(
        |report| report.entries[0].event = Event::Delivered { id: [0; 8], volume: f64::NAN }
    ));
    assert!(
        !is_well_formed(|report| report.entries[0].event = Event::Delivered { id: [0; 8], volume: -1.0 })
    );
    assert!(!is_well_formed(|report| report.entries[0].event = Event::Missed { cycle_count: u16::MAX }));
}

#[test]
fn a_long_outage_keeps_the_state_bounded_and_loses_no_volume() {
    let (environment, mut history, mut accounts) =
        (Environment::for_ring(4), History::default(), Accounts::default());
    for cycle in FIRST_CYCLE..FIRST_CYCLE + 5000 {
        assert_eq!(report_volume(&create_boot(cycle as usize / 100), &mut accounts, cycle, 0.5), Ok(true));
        write_history(&mut history, &environment, &mut accounts);
    }
    assert!(encode_value(&accounts).len() < 20_000);
    let mut reports = replicate_accounts(&mut accounts);
    assert!(reports[0].sequences.previous > 0 && encode_value(&accounts).len() < 1500);
    reports.extend(read_history(&history, &environment, &accounts));
    let cycles = summarize_reports(&reports);
    assert!(cycles.len() == 5000 && cycles.values().all(|delivery| delivery.delivered == 0.5));
    assert_eq!(report_volume(&create_boot(50), &mut accounts, FIRST_CYCLE + 4970, 0.5), Ok(false));
}

#[test]
fn a_restarted_device_has_each_delivery_of_35_days_in_a_bounded_history() {
    let (environment, mut history, mut accounts) =
        (Environment::for_ring(4), History::default(), Accounts::default());
    let (mut claims, mut pages, end_cycle) = (create_boot(0), Vec::new(), FIRST_CYCLE + 70 * 288);
    assert_eq!(environment.mesh.get_policy().period, PERIOD);
    for cycle in FIRST_CYCLE..end_cycle {
        if cycle % 288 == 0 {
            claims = create_boot(cycle as usize);
        }
        deliver_cycle(&mut claims, &mut accounts, cycle, draw_volume(cycle));
        replicate_accounts(&mut accounts);
        pages.extend(write_history(&mut history, &environment, &mut accounts));
    }
    assert!(encode_value(&accounts).len() < 2500 && encode_value(&pages).len() < 70 * 288 * 24);
    let mut restored = History::default();
    pages.into_iter().for_each(|page| restored.insert_page(&environment, page));
    let cycles = summarize_reports(&read_history(&restored, &environment, &accounts));
    assert!(cycles.len() < 65 * 288, "{} cycles", cycles.len());
    assert!((end_cycle - 35 * 288..end_cycle).all(|cycle| cycles[&cycle].delivered == draw_volume(cycle)));
}

#[test]
fn a_day_of_metered_deliveries_takes_one_chunk_and_only_its_forgotten_claims_lack_their_ids() {
    let (environment, mut history, mut accounts) =
        (Environment::for_ring(4), History::default(), Accounts::default());
    let (mut claims, get_volume) = (create_boot(0), |cycle| libm::round(draw_volume(cycle) * 1e3) / 1e3);
    let get_id = |cycle: u64| claims::hash_claim_id(&cycle.to_string()).unwrap();
    let (policy, cycles) = (create_policy(), FIRST_CYCLE..FIRST_CYCLE + 300);
    for cycle in cycles.clone() {
        let (view, context) = (create_view(cycle, 4.0), (1, &policy, policy.get_cycle_start(cycle)));
        claims.observe_cycle(&mut accounts, &view);
        claims.claim_cycle(&mut accounts, &view, (get_id(cycle), None), Some(4.0)).unwrap();
        claims
            .report_delivery(&mut accounts, context, (get_id(cycle), get_volume(cycle)), DeliveryTime::Claim)
            .unwrap();
        replicate_accounts(&mut accounts);
        write_history(&mut history, &environment, &mut accounts);
    }
    let signed = history.sign_reports(&environment, &accounts, 0, usize::MAX);
    assert!(encode_value(&signed).len() <= crate::archive::CHUNK_BYTES);
    let build_event = |cycle| {
        let id = if cycle >= cycles.end - 32 { shorten_id(get_id(cycle)) } else { GRANT_ID };
        Event::Delivered { id, volume: get_volume(cycle) }
    };
    let events = signed[0].unpack_reports().unwrap().remove(0).entries.into_iter().map(|entry| entry.event);
    assert!(events.eq(cycles.clone().map(build_event)));
    // The agent itself recognizes a repetition of such a report.
    let receipts = [get_volume(FIRST_CYCLE), 9.0].map(|volume| {
        history.find_outage_receipt(&accounts, (get_id(FIRST_CYCLE), Some((FIRST_CYCLE + 1, volume))), 0)
    });
    assert_eq!(receipts.map(|receipt| Some(receipt?.cycle)), [Some(FIRST_CYCLE), None]);
}

#[test]
fn outage_water_keeps_its_time_at_a_device_that_has_missed_a_change_to_a_longer_period() {
    let (former, mut accounts) = (create_policy(), Accounts::default());
    let mut policy = Policy { period: PERIOD * 4, ..create_policy() };
    policy.continue_schedule(&former, 2, former.get_cycle_start(FIRST_CYCLE), false);
    create_boot(0).observe_cycle(&mut accounts, &create_view(FIRST_CYCLE + 100, 1.0));
    let mark_time = former.get_cycle_start(FIRST_CYCLE + 100);
    // The second clock has restarted from 1970.
    for (id, mesh_time) in [(1, mark_time + PERIOD), (2, PERIOD)] {
        let (context, time) = ((2, &policy, mesh_time), DeliveryTime::Age(PERIOD));
        let result = create_boot(1).report_delivery(&mut accounts, context, ([id; 8], 1.0), time);
        assert_eq!(result.unwrap().0.cycle, policy.locate_cycle(mark_time).0, "mesh_time = {mesh_time:?}");
    }
}

#[test]
fn too_many_entries_without_a_second_copy_refuse_a_report_instead_of_dropping_one() {
    let mut accounts = Accounts::default();
    for index in 0..MAX_ENTRY_COUNT {
        report_volume(&create_boot(index), &mut accounts, index as u64, 1.0).unwrap();
    }
    let claims = create_boot(MAX_ENTRY_COUNT);
    assert_eq!(report_volume(&claims, &mut accounts, 1000, 1.0), Err(ReportError::BacklogFull));
    assert_eq!(compute_bill(&replicate_accounts(&mut accounts)), MAX_ENTRY_COUNT as f64);
    assert_eq!(report_volume(&claims, &mut accounts, 1000, 1.0), Ok(true));
}

#[test]
fn any_subset_of_overlapping_reports_bills_each_of_its_deliveries_once() {
    let reports = Vec::from_iter((0..6).map(|index| create_delivery(FIRST_CYCLE + index, 1.0)));
    for mask in 1..64_u32 {
        let subset =
            reports.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1).map(|(_, report)| report);
        let batched = Vec::from_iter(subset.clone().cloned().map(DeliveryReport::remove_reported_grants));
        assert_eq!(compute_bill(subset.rev().chain(&batched)), f64::from(mask.count_ones()), "mask {mask}");
    }
}

#[test]
fn the_latest_32_claims_are_remembered_among_any_other_entries_and_an_older_one_is_refused() {
    let (mut claims, mut accounts) = (create_boot(0), Accounts::default());
    for cycle in FIRST_CYCLE..FIRST_CYCLE + 33 * 4 {
        match cycle % 4 {
            0 => deliver_cycle(&mut claims, &mut accounts, cycle, 1.5),
            1 => _ = claims.observe_cycle(&mut accounts, &create_view(cycle, 1.0)),
            _ => _ = report_volume(&claims, &mut accounts, cycle, 0.5).unwrap(),
        }
        replicate_accounts(&mut accounts);
    }
    let policy = create_policy();
    let replies = [FIRST_CYCLE + 4, FIRST_CYCLE].map(|cycle| {
        let context = (1, &policy, policy.get_cycle_start(FIRST_CYCLE + 200));
        let reply =
            claims.report_delivery(&mut accounts, context, (cycle.to_le_bytes(), 1.5), DeliveryTime::Claim);
        reply.map(|(delivery, is_new)| (delivery.cycle, is_new))
    });
    assert_eq!(replies, [Ok((FIRST_CYCLE + 4, false)), Err(ReportError::UnknownClaim)]);
}

#[test]
fn a_converted_receipt_is_replicated_if_the_replicas_hold_its_delivery() {
    let entries = [1, 2]
        .map(|byte| format1::Entry { cycle: 7, event: Event::Delivered { id: [byte; 8], volume: 1.0 } });
    let account = format1::Account {
        boot: [0; 6],
        first_cycle: 7,
        first_index: 3,
        previous_total: 0.0,
        entries: entries.into(),
        replicated_end: 4,
    };
    let accounts = Accounts::from(format1::Accounts { accounts: Vec::from([account]), ..Default::default() });
    assert_eq!([1, 2].map(|byte| accounts.find_receipt([byte; 8]).unwrap().is_replicated), [true, false]);
}

#[test]
fn converted_accounts_send_their_former_reports_and_close_their_open_claim() {
    let format1::Report { boot, first_cycle, first_index, previous_total, entries, .. } =
        create_format1_report().report;
    let account =
        format1::Account { boot, first_cycle, first_index, previous_total, entries, replicated_end: 5 };
    let bytes = encode_value(&format1::Accounts { accounts: Vec::from([account]), ..Default::default() });
    let mut accounts = Accounts::from(decode_value::<format1::Accounts>(&bytes).unwrap());
    let former = Vec::from_iter(accounts.list_format1_reports(DEVICE));
    assert_eq!(former, [create_format1_report().report]);
    accounts.mark_format1_replicated(&former[0]);
    let (policy, claims) = (create_policy(), create_boot(0));
    let replies = [([2; 8], 1.0), ([6; 8], 1.75)].map(|delivery| {
        claims
            .report_delivery(&mut accounts, (1, &policy, PERIOD * 20), delivery, DeliveryTime::Claim)
            .unwrap()
            .1
    });
    assert_eq!(replies, [false, true]);
    let cycles = summarize_reports(replicate_accounts(&mut accounts).iter().chain([&former[0].to_report()]));
    assert_eq!([cycles[&5].delivered, cycles[&7].delivered, cycles[&7].unreported], [1.0, 1.75, 0.0]);
}

/// The open claim of cycle 7 has a grant of 2.
#[test]
fn a_small_maximum_after_an_upgrade_or_a_new_plan_refuses_no_volume_near_an_earlier_grant() {
    for (maximums, claim_id, time) in [
        ([Some(0.001), None], [6; 8], DeliveryTime::Claim),
        ([Some(0.001), None], [9; 8], DeliveryTime::Age(Duration::ZERO)),
        ([Some(0.001); 2], [6; 8], DeliveryTime::Claim),
    ] {
        let format1::Report { boot, first_cycle, first_index, previous_total, entries, .. } =
            create_format1_report().report;
        let account =
            format1::Account { boot, first_cycle, first_index, previous_total, entries, replicated_end: 5 };
        let mut accounts =
            Accounts::from(format1::Accounts { accounts: Vec::from([account]), ..Default::default() });
        let (policy, mut claims) = (create_policy(), create_boot(0));
        claims.update_capacity(&mut accounts, maximums);
        let replies = [4e6, 2.1].map(|volume| {
            claims.report_delivery(&mut accounts, (1, &policy, PERIOD * 8), (claim_id, volume), time).is_ok()
        });
        assert_eq!(replies, [false, true], "{maximums:?}, {time:?}");
    }
}

#[test]
fn entries_of_a_former_schedule_are_dated_by_their_time() {
    let (former, mut policy) = (create_policy(), Policy { period: PERIOD * 3, ..create_policy() });
    policy.continue_schedule(&former, 2, former.get_cycle_start(FIRST_CYCLE + 2), false);
    let [start_ms, end_ms] =
        [FIRST_CYCLE, FIRST_CYCLE + 10].map(|cycle| get_cycle_bounds_ms(&former, cycle)[0]);
    let missed = Entry {
        cycle: FIRST_CYCLE,
        start_ms,
        end_ms,
        manifest_version: 1,
        event: Event::Missed { cycle_count: 10 },
    };
    assert_eq!(missed.apply_schedule(&former), Some(missed));
    assert_eq!(missed.apply_schedule(&policy).unwrap().list_cycles(), FIRST_CYCLE..FIRST_CYCLE + 5);
    let water = Entry {
        cycle: FIRST_CYCLE + 10,
        start_ms: end_ms,
        event: Event::Delivered { id: [1; 8], volume: 1.0 },
        ..missed
    };
    assert_eq!(water.apply_schedule(&policy).unwrap().cycle, FIRST_CYCLE + 5);
    let granted =
        Entry { end_ms: end_ms + 1, event: Event::Delivered { id: GRANT_ID, volume: 1.0 }, ..water };
    assert_eq!(granted.apply_schedule(&policy), Some(granted));
}

#[test]
fn an_earlier_round_is_not_granted_after_the_clocks_go_back() {
    let (mut claims, mut accounts) = (create_boot(0), Accounts::default());
    let mut claim_cycle = |cycle: u64, id: u8| {
        let allocation = Some(Allocation { round: Round(cycle), share: 1.0, is_absent: false });
        let view = CycleView { cycle, confirmed_round: Some(Round(1)), allocation, ..CycleView::default() };
        claims.observe_cycle(&mut accounts, &view);
        claims.claim_cycle(&mut accounts, &view, ([id; 8], None), Some(1.0)).map(|(_, is_new)| is_new)
    };
    assert_eq!([claim_cycle(5, 0), claim_cycle(6, 1)], [Ok(true); 2]);
    assert_eq!(claim_cycle(5, 2), Err(ClaimError::AlreadyClaimed(5)));
}

#[test]
fn a_repeated_claim_never_gets_more_than_an_earlier_reply() {
    let (mut claims, mut accounts) = (create_boot(0), Accounts::default());
    let allocation = Some(Allocation { round: Round(2), share: 10.0, is_absent: false });
    let view = CycleView { cycle: 5, confirmed_round: Some(Round(1)), allocation, ..CycleView::default() };
    claims.observe_cycle(&mut accounts, &view);
    let replies = [12.0, 7.0, 12.0].map(|limit| {
        let (claim, has_changed) =
            claims.claim_cycle(&mut accounts, &view, ([0; 8], None), Some(limit)).unwrap();
        (claim.granted, has_changed)
    });
    assert_eq!(replies, [(10.0, true), (7.0, true), (7.0, false)]);
}

#[test]
fn a_cycle_with_outage_water_is_not_granted() {
    let (mut claims, mut accounts) = (create_boot(0), Accounts::default());
    let view = create_view(5, 1.0);
    claims.observe_cycle(&mut accounts, &view);
    report_volume(&claims, &mut accounts, 5, 0.5).unwrap();
    assert_eq!(
        claims.claim_cycle(&mut accounts, &view, ([0; 8], None), Some(1.0)),
        Err(ClaimError::AlreadyClaimed(5))
    );
}

#[test]
fn a_flood_of_reports_displaces_only_those_of_its_sender() {
    let mut replica = create_replica(0, 0..20);
    for index in 0..8000 {
        replica.insert_report(Duration::ZERO, [9; 8], create_report(9, index));
        assert!(replica.count_bytes() <= MAX_REPLICA_BYTES);
    }
    assert!((0..20).all(|index| replica.list_reports().any(|signed| *signed == create_report(1, index))));
}

#[test]
fn a_full_replica_drops_its_oldest_reports_whatever_their_boots() {
    let mut replica = Replica::default();
    let create_boot_report = |index: u64| {
        let report = DeliveryReport {
            boot: create_boot(index as usize).boot,
            ..create_delivery(FIRST_CYCLE + index, 1.0)
        };
        SignedReport::Device(PackedReport::new(&report), Signature::from_bytes(&[4; 64]))
    };
    (0..4000).for_each(|index| replica.insert_report(Duration::ZERO, DEVICE, create_boot_report(index)));
    (4000..5000).for_each(|index| replica.insert_report(Duration::ZERO, DEVICE, create_report(1, index)));
    assert!(replica.list_reports().count() < 4000);
    assert!(
        replica
            .list_reports()
            .take(1000)
            .cloned()
            .eq((4000..5000).rev().map(|index| create_report(1, index)))
    );
}

#[test]
fn a_restored_replica_lacks_what_it_has_handed_over_and_rewrites_the_reports_of_an_earlier_release() {
    let mut replica = create_replica(0, 0..2);
    let mut changes = replica.take_changes(Instant(0), Duration::ZERO);
    replica.remove_report(create_report(1, 0).get_id());
    changes.extend(replica.take_changes(Instant(0), Duration::ZERO));
    let mut restored = Replica::default();
    restored.restore_changes(
        PERIOD,
        changes,
        [format1::ReplicaChange::Stored(DEVICE, create_format1_report())].into(),
    );
    let former = SignedReport::Format1(create_format1_report());
    assert_eq!(Vec::from_iter(restored.list_reports()), [&former, &create_report(1, 1)]);
    let rewritten = restored.take_changes(Instant(0), Duration::ZERO);
    assert!(matches!(&rewritten[..], [ReplicaChange::Stored(_, _, signed)] if *signed == former));
}

#[test]
fn an_acknowledgment_is_due_only_after_the_write_of_its_report() {
    let mut replica = create_replica(0, 0..1);
    replica.queue_acknowledgment(NodeId(1), Digest::default());
    assert_eq!(replica.take_changes(Instant(0), Duration::ZERO).len(), 1);
    assert!(!replica.has_due_acknowledgments());
    assert_eq!(replica.take_changes(Instant(0), Duration::ZERO).len(), 0);
    assert_eq!(replica.take_due_acknowledgments(), [(NodeId(1), Digest::default())]);
}

#[test]
fn the_reports_of_one_interval_share_a_write_and_wait_for_it() {
    let (mut replica, interval) = (create_replica(0, 0..1), Duration::from_secs(20));
    assert_eq!(replica.take_changes(Instant(0), interval).len(), 1);
    for index in 1..4 {
        let now = Instant(0) + Duration::from_secs(index.into());
        replica.insert_report(Duration::ZERO, DEVICE, create_report(1, index));
        replica.queue_acknowledgment(NodeId(index), Digest::default());
        assert!(replica.take_changes(now, interval).is_empty() && !replica.has_due_acknowledgments());
    }
    let end = replica.find_write_time().unwrap();
    assert_eq!((end, replica.take_changes(end, interval).len()), (Instant(0) + interval, 3));
    assert!(replica.take_changes(end, interval).is_empty());
    assert_eq!(replica.take_due_acknowledgments().len(), 3);
}

/// Reads all `replicas` at `unix_s`. The first garbles its reports if `is_garbling`. Returns the number of new reports, and of
/// transferred ones.
fn fetch_reports(
    fetch: &mut ReportFetch,
    unix_s: f64,
    replicas: &mut [Replica],
    is_garbling: bool,
) -> (usize, usize) {
    let names = Vec::from_iter((0..replicas.len()).map(|index| index.to_string()));
    let (mut new_count, mut transfer_count) = (0, 0);
    while !fetch.is_caught_up(unix_s) {
        let Ok(reports) = fetch.poll_reports(
            unix_s,
            1.0,
            &names,
            |_| false,
            |name, key| {
                let replica = &mut replicas[name.parse::<usize>().unwrap()];
                if key.region == Some(PartKey::REPORT_INDEX_REGION) {
                    return Ok::<_, Infallible>(PartStatus::Complete(encode_value(
                        &replica.read_index_page(key.cycle, (Duration::ZERO, PERIOD)),
                    )));
                }
                let mut reports = Vec::from_iter(replica.select_reports(key.cycle).into_iter().cloned());
                if is_garbling && name == "0" {
                    reports[0] = create_report(2, 0);
                }
                transfer_count += reports.len();
                Ok(PartStatus::Complete(encode_value(&reports)))
            },
        );
        fetch.finish_verification(&[]);
        new_count += reports.len();
    }
    (new_count, transfer_count)
}

#[test]
fn a_recorder_downloads_each_report_once_and_follows_a_holders_restart() {
    let (mut fetch, mut replicas) =
        (ReportFetch::default(), [create_replica(0, 0..150), create_replica(0, 100..200)]);
    assert_eq!(fetch_reports(&mut fetch, 0.0, &mut replicas, false), (200, 200));
    replicas[0] = create_replica(1, 195..205);
    assert_eq!(fetch_reports(&mut fetch, 1.0, &mut replicas, false), (5, 5));
}

#[test]
fn a_garbled_report_is_taken_from_another_holder_or_requested_again() {
    let mut replicas = [create_replica(0, 0..3), create_replica(0, 0..3)];
    assert_eq!(fetch_reports(&mut ReportFetch::default(), 0.0, &mut replicas, true).0, 3);
    let mut fetch = ReportFetch::default();
    assert_eq!(fetch_reports(&mut fetch, 0.0, &mut replicas[..1], true).0, 2);
    assert_eq!(fetch_reports(&mut fetch, 1.0, &mut replicas[..1], false), (1, 1));
}

#[test]
fn a_later_recorder_lists_only_the_reports_that_may_have_arrived_since_its_predecessor() {
    let mut replicas = [create_replica(0, 0..100)];
    replicas[0].insert_report(RETENTION_TIME, DEVICE, create_report(1, 100));
    let now_s = 2.0 * RETENTION_TIME.as_secs_f64();
    let counts = [0.0, now_s]
        .map(|start_s| fetch_reports(&mut ReportFetch::new(start_s), now_s, &mut replicas, false).0);
    assert_eq!(counts, [101, 1]);
}
