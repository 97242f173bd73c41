package throng.cluster.admin;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.IdKindChoice;
import throng.model.OperatorChange;
import throng.model.PrivacyRecords;
import throng.model.RestoreNotes;
import throng.net.rpc.RpcMethod;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Current;
import throng.protocol.AdminProtocol.Note;

/** Hands {@link FolderRecords} on once. After a restore, no other copy of them may be left. */
final class RecordCourier {
  /** A proxy whose key is stolen could answer every change, and make none. */
  private static final int MAX_CHANGES = 200;

  private final AdminClient admin;
  private final FolderRecords records;
  private final Predicate<Member> recipients;
  private int changes;

  RecordCourier(AdminClient admin, FolderRecords records, Predicate<Member> recipients) {
    this.admin = admin;
    this.records = records;
    this.recipients = recipients;
  }

  /** Changes the catalog that the proxies gave until it lacks no record, and returns that one. */
  Current handOn(Current found) throws IOException {
    return withPrivacyRecords(withIds(withRemovals(withRevocations(found))));
  }

  private Current withRevocations(Current found) throws IOException {
    Catalog next = records.revokeIn(found.catalog());
    if (next.equals(found.catalog())) {
      return found;
    }
    return withRevocations(
        change(Member::ready, AdminProtocol.PROPOSE, next.withVersion(next.version() + 1)));
  }

  /** A removed proxy may be needed for a while, but must get no more reports. */
  private Current withRemovals(Current found) throws IOException {
    List<String> notes = RestoreNotes.ofRemovals(records.revocations(), found.catalog());
    if (notes.isEmpty()) {
      return found;
    }
    Note note = new Note(found.catalog().version() + 1, notes.get(0));
    return withRemovals(change(proxy -> proxy.answer() != null, AdminProtocol.NOTE, note));
  }

  /**
   * The kind of id goes before the list that is read by it. Proxies take no proposed trail, so it
   * is stated anew, and last, so that a command which is cut short leaves it to the next.
   */
  private Current withIds(Current found) throws IOException {
    Optional<IdKindChoice> lacked = records.privacy().idsLackedBy(found.catalog());
    if (lacked.isEmpty()) {
      return found;
    }
    IdKindChoice choice = lacked.get();
    Catalog now = found.catalog();
    if (!choice.keptIn(now).equals(now)) {
      return withIds(
          change(
              Member::ready,
              AdminProtocol.PROPOSE,
              choice.keptIn(now).withVersion(now.version() + 1)));
    }
    boolean announced =
        Iterables.getLast(Lists.transform(now.get(CatalogPart.AUDIT), OperatorChange::what), "")
            .equals(choice.announcement());
    Note note =
        new Note(now.version() + 1, announced ? choice.kind().statement() : choice.announcement());
    return withIds(change(Member::ready, AdminProtocol.NOTE, note));
  }

  /** Exclusions and the opt-out list go too, before the folder forgets them for a later catalog. */
  private Current withPrivacyRecords(Current found) throws IOException {
    PrivacyRecords privacy = records.privacy();
    Catalog next = privacy.applyTo(found.catalog(), found.firstFreeSlot());
    if (next.withoutTrail().equals(found.catalog().withoutTrail())) {
      return found;
    }
    return withPrivacyRecords(
        change(Member::ready, AdminProtocol.PROPOSE, next.withVersion(next.version() + 1)));
  }

  private <Q> Current change(Predicate<Member> fit, RpcMethod<Q, Current> method, Q request)
      throws IOException {
    if (++changes > MAX_CHANGES) {
      throw new IOException("the proxies don't take this folder's revocations and exclusions");
    }
    return admin.insist(recipients.and(fit), method, request);
  }
}
