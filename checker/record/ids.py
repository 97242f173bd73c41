"""Phones' names. With `--numbers` each report and each list spells a phone's number its own way."""

SPELLINGS = [
    "+39347{}",
    "39347{}",
    "347{}",
    "+39 347 {}",
    "tel:+39-347-{}",
    "sip:39347{}@ims.example",
    "msisdn-39347{}",
]
OTHER_KIND_ONE_IN = 4001


def is_of_another_kind(phone):
    return phone % OTHER_KIND_ONE_IN == 1


def name_of(phone, choice, numbers):
    if not numbers:
        return f"p{phone}"
    if is_of_another_kind(phone):
        return f"imsi-22201{phone:010}"
    return SPELLINGS[choice % len(SPELLINGS)].format(1_000_000 + phone)
