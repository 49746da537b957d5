---
- name: Require that the host refused no manifest
  ansible.builtin.assert:
    that: qmesh_refusals | length == 0
    fail_msg: "{{ qmesh_refusals | first | default('') }}"
    quiet: true

- name: Check
  ansible.builtin.import_tasks: check.yml
  when: not qmesh_out

- name: Require the office's newest manifest
  vars:
    qmesh_newest: "{{ qmesh_ready.stdout | regex_search('manifest ([0-9]+),', '\\1') | first }}"
  ansible.builtin.assert:
    that: qmesh_newest | int == qmesh_signed | length
    fail_msg: >-
      {{ inventory_hostname }} runs on manifest {{ qmesh_newest }}, and the office's newest is {{ qmesh_signed | length }}.
      {{ 'Run this again' if qmesh_newest | int < qmesh_signed | length else 'Install the later ones in the office before you draft another' }}
    quiet: true
  when: not ansible_check_mode and not qmesh_out
