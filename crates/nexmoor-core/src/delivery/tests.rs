use alloc::string::ToString;
use alloc::vec::Vec;
use core::convert::Infallible;

use super::accounts::MAX_ACCOUNT_COUNT;
use super::*;
use crate::archive::{MAX_ARCHIVE_BYTES, PartStatus, RETENTION_TIME};
use crate::crypto::{Digest, Signature, encode_value};
use crate::wire::PartKey;
use crate::{Instant, NodeId, Round};

const DEVICE: KeyPrefix = [1; 8];

fn create_boot(index: usize) -> Claims {
    Claims::new(Digest::compute("boot", &index).to_prefix())
}

fn report_volume(
    claims: &Claims,
    accounts: &mut Accounts,
    cycle: u64,
    volume: f64,
) -> Result<bool, ReportError> {
    let (_, is_new) = claims.report_delivery(accounts, (cycle.to_le_bytes(), volume), cycle, 0..=u64::MAX)?;
    Ok(is_new)
}

fn replicate_accounts(accounts: &mut Accounts) -> Vec<DeliveryReport> {
    let mut reports = Vec::new();
    loop {
        let Some(report) = accounts.list_next_reports(DEVICE).next() else { return reports };
        assert!(report.is_well_formed());
        accounts.mark_replicated(&report);
        reports.push(report);
    }
}

fn compute_bill<'a>(reports: impl IntoIterator<Item = &'a DeliveryReport>) -> f64 {
    summarize_reports(reports).values().map(|delivery| delivery.delivered + delivery.recovered).sum()
}

/// Returns the unsigned report of the delivery with `index` of one boot of `device`.
fn create_report(device: u8, index: u32) -> SignedReport {
    let entry = Entry { cycle: index.into(), event: Event::Delivered { id: [2; 8], volume: 1.0 } };
    let report = DeliveryReport {
        device: [device; 8],
        boot: [3; 6],
        first_cycle: 0,
        first_index: index,
        previous_total: index.into(),
        entries: Vec::from([entry]),
    };
    SignedReport { report, signature: Signature::from_bytes(&[4; 64]) }
}

fn create_replica(generation: u8, indexes: impl Iterator<Item = u32>) -> Replica {
    let mut replica = Replica::new([generation; 6]);
    indexes.for_each(|index| replica.insert_report(Instant(0), DEVICE, create_report(1, index)));
    replica
}

#[test]
fn the_encoding_of_a_report_is_frozen() {
    let mut signed = create_report(1, 5);
    let events = [Event::Claimed { id: [6; 8], granted: 2.0 }, Event::Unclaimed, Event::Offered];
    signed.report.entries.extend(events.map(|event| Entry { cycle: 7, event }));
    signed.report.entries.push(Entry { cycle: 8, event: Event::Missed { cycle_count: 9 } });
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
    assert_eq!(encode_value(&signed), expected.concat());
}

#[test]
fn a_report_with_an_invalid_volume_or_length_is_malformed() {
    let is_well_formed = |edit: fn(&mut DeliveryReport)| {
        let mut report = create_report(1, 0).report;
        edit(&mut report);
        report.is_well_formed()
    };
    assert!(is_well_formed(|_| ()));
    assert!(!is_well_formed(|report| report.entries.clear()));
    assert!(!is_well_formed(|report| report.previous_total = f64::NAN));
    assert!(
        !is_well_formed(|report| report.entries[0].event = Event::Delivered { id: [0; 8], volume: -1.0 })
    );
    assert!(!is_well_formed(|report| report.entries[0].event = Event::Missed { cycle_count: u16::MAX }));
}

#[test]
fn a_long_outage_keeps_the_state_bounded_and_loses_no_volume() {
    let mut accounts = Accounts::default();
    for cycle in 0..5000 {
        assert_eq!(report_volume(&create_boot(cycle as usize / 100), &mut accounts, cycle, 0.5), Ok(true));
    }
    assert!(encode_value(&accounts).len() < 12_000);
    let reports = replicate_accounts(&mut accounts);
    assert_eq!(compute_bill(&reports), 2500.0);
    assert!(encode_value(&accounts).len() < 1500);
    assert_eq!(report_volume(&create_boot(50), &mut accounts, 4950, 0.5), Ok(false));
}

#[test]
fn too_many_unreplicated_boots_refuse_a_report_instead_of_dropping_one() {
    let mut accounts = Accounts::default();
    for index in 0..MAX_ACCOUNT_COUNT {
        report_volume(&create_boot(index), &mut accounts, index as u64, 1.0).unwrap();
    }
    let claims = create_boot(MAX_ACCOUNT_COUNT);
    assert_eq!(report_volume(&claims, &mut accounts, 1000, 1.0), Err(ReportError::BacklogFull));
    assert_eq!(compute_bill(&replicate_accounts(&mut accounts)), MAX_ACCOUNT_COUNT as f64);
    assert_eq!(report_volume(&claims, &mut accounts, 1000, 1.0), Ok(true));
}

#[test]
fn any_subset_of_the_reports_bills_the_largest_total() {
    let reports = Vec::from_iter((0..6).map(|index| create_report(1, index).report));
    for mask in 1..64_u32 {
        let subset = reports.iter().filter(|report| mask >> report.first_index & 1 == 1);
        assert_eq!(
            compute_bill(subset.clone().rev().chain(subset)),
            f64::from(mask.ilog2() + 1),
            "mask {mask}"
        );
    }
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
    let allocation = Some(Allocation { round: Round(2), share: 1.0, is_absent: false });
    let view = CycleView { cycle: 5, confirmed_round: Some(Round(1)), allocation, ..CycleView::default() };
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
    for index in 0..20_000 {
        replica.insert_report(Instant(0), [9; 8], create_report(9, index));
        assert!(replica.count_bytes() <= MAX_REPLICA_BYTES);
    }
    assert_eq!(replica.list_reports().filter(|signed| signed.report.device == DEVICE).count(), 20);
}

#[test]
fn the_last_report_of_a_boot_never_expires_and_is_rewritten_before_the_log_drops_it() {
    let mut replica = create_replica(0, 0..5);
    assert_eq!(replica.take_changes(Instant(0), Duration::ZERO).len(), 5);
    assert_eq!(replica.list_rewrites(Instant(0), 0).len(), 1);
    assert_eq!(replica.list_rewrites(Instant(0), 1000).len(), 0);
    assert_eq!(replica.list_rewrites(Instant(0), MAX_ARCHIVE_BYTES / 2).len(), 1);
    let later = Instant(0) + RETENTION_TIME;
    replica.insert_report(later, [2; 8], create_report(2, 0));
    assert_eq!(Vec::from_iter(replica.list_reports()), [&create_report(2, 0), &create_report(1, 4)]);

    let mut changes = replica.list_rewrites(later, 0);
    replica.remove_report(create_report(2, 0).get_id());
    changes.extend(replica.take_changes(Instant(0), Duration::ZERO));
    let mut restored = Replica::default();
    restored.restore_changes(Instant(0), changes);
    assert_eq!(Vec::from_iter(restored.list_reports()), [&create_report(1, 4)]);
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
        replica.insert_report(now, DEVICE, create_report(1, index));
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
    replicas: &[Replica],
    is_garbling: bool,
) -> (usize, usize) {
    let names = Vec::from_iter((0..replicas.len()).map(|index| index.to_string()));
    let (mut new_count, mut transfer_count) = (0, 0);
    while !fetch.is_caught_up(unix_s) {
        let Ok(reports) = fetch.poll_reports(unix_s, 1.0, &names, |name, key| {
            let replica = &replicas[name.parse::<usize>().unwrap()];
            if key.region == Some(PartKey::REPORT_INDEX_REGION) {
                return Ok::<_, Infallible>(PartStatus::Complete(encode_value(
                    &replica.build_index_page(key.cycle),
                )));
            }
            let mut reports = Vec::from_iter(replica.select_reports(key.cycle).into_iter().cloned());
            reports[0].report.previous_total += f64::from(u8::from(is_garbling && name == "0"));
            transfer_count += reports.len();
            Ok(PartStatus::Complete(encode_value(&reports)))
        });
        new_count += reports.len();
    }
    (new_count, transfer_count)
}

#[test]
fn a_recorder_downloads_each_report_once_and_follows_a_holders_restart() {
    let (mut fetch, mut replicas) =
        (ReportFetch::default(), [create_replica(0, 0..150), create_replica(0, 100..200)]);
    assert_eq!(fetch_reports(&mut fetch, 0.0, &replicas, false), (200, 200));
    replicas[0] = create_replica(1, 195..205);
    assert_eq!(fetch_reports(&mut fetch, 1.0, &replicas, false), (5, 5));
}

#[test]
fn a_garbled_report_is_taken_from_another_holder_or_requested_again() {
    let replicas = [create_replica(0, 0..3), create_replica(0, 0..3)];
    assert_eq!(fetch_reports(&mut ReportFetch::default(), 0.0, &replicas, true).0, 3);
    let mut fetch = ReportFetch::default();
    assert_eq!(fetch_reports(&mut fetch, 0.0, &replicas[..1], true).0, 2);
    assert_eq!(fetch_reports(&mut fetch, 1.0, &replicas[..1], false), (1, 1));
}
